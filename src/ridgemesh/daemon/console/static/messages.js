// The Messages view: the conversation list, one conversation, and the list of undelivered messages.

import { getJson, postJson, requestRefresh } from "./api.js";
import { createComposer } from "./composer.js";
import { createAudienceBar, getConversation, getConversationKey } from "./conversations.js";
import { formatCoordinates } from "./coordinates.js";
import { createDeliveryState, createResendButton } from "./delivery.js";
import {
  createAge,
  createButton,
  createChip,
  createDetailToolbar,
  createElement,
  createLine,
  createPanes,
  createSearchInput,
  renderList,
  renderTruncatedList,
} from "./dom.js";
import { countNewFailures, fetchFailures, markFailuresListed } from "./failures.js";
import { compareNames, formatLabel, formatName, formatTime, matchesQuery } from "./format.js";
import { ReadMarker } from "./unread.js";

const PAGE_SIZE = 50;
const DELAY_NOTE_MIN_S = 120;

function createViewLink({
  marker_kind: markerKind,
  message_id: messageId,
  notice,
  sender,
  is_resent: isResent,
}) {
  if (markerKind && !isResent) return createElement("a.button", { href: `#map/marker_${messageId}` }, "Map");
  const isAnswerable = sender && notice?.kind === "callout";
  return (
    isAnswerable && createElement("a.button", { href: `#groups/received_${notice.notice_id}` }, "Answer")
  );
}

const getMessageKey = (message) => `${"recipient" in message ? "outbox" : "inbox"}:${message.row_id}`;

function createMessage(message, heading) {
  const isSent = "recipient" in message;
  const label = [heading, message.sent_by && `Sent by ${message.sent_by}`, formatLabel(message)]
    .filter(Boolean)
    .join(" · ");
  let time = formatTime(message.created_at_s);
  if (message.is_late || message.received_at_s - message.created_at_s > DELAY_NOTE_MIN_S) {
    time = `Written ${time}, arrived ${formatTime(message.received_at_s)}`;
  }
  const element = createElement(
    "article.message.card.stack",
    {},
    label && createElement("strong", {}, label),
    createElement("p.text", {}, message.text),
    message.location && createElement("p", {}, formatCoordinates(message.location)),
    createElement(
      "div.line.wrap",
      {},
      createElement("small", {}, time),
      message.is_late && createChip("warning", "Arrived late"),
      message.is_concurrent && createChip("warning", "Concurrent with another coordinator's order"),
      message.is_delayed && createChip("warning", "Delayed"),
      ...(isSent ? createDeliveryState(message) : []),
    ),
    createViewLink(message),
    createResendButton(message),
  );
  if (!isSent) element.dataset.rowId = message.row_id;
  element.classList.toggle("sent", isSent);
  element.classList.toggle("emergency", message.is_emergency && (message.notice?.kind ?? "sos") === "sos");
  return element;
}

/** Return the newest `pageCount` pages of a conversation, newest first, and the row ids of all unread messages. */
async function fetchConversation({ address, is_private: isPrivate }, pageCount) {
  const messages = [];
  let unreadRowIds = null;
  const parameters = new URLSearchParams({ limit: PAGE_SIZE, is_private: Number(isPrivate) });
  for (let index = 0; index < pageCount && messages.length === index * PAGE_SIZE; index++) {
    const page = await getJson(`/conversations/${address}?${parameters}`);
    unreadRowIds ??= page.unread_row_ids;
    for (const message of page.messages) {
      parameters.set("sender" in message ? "before_inbox_row_id" : "before_outbox_row_id", message.row_id);
      messages.push(message);
    }
  }
  return { messages, unreadRowIds };
}

function createConversation(conversation, state) {
  let pageCount = 1;
  const thread = createElement("div.thread");
  /** Return whether there are any. */
  const loadOlderMessages = () => {
    if (olderButton.hidden) return false;
    pageCount++;
    requestRefresh();
    return true;
  };
  const olderButton = createButton("button", "Show older messages", loadOlderMessages);
  olderButton.hidden = true;
  const scroller = createElement("div.scroll.thread", {}, thread, olderButton);
  const { form, note, refreshNote, options, optionsButton } = createComposer(conversation, () => scroller.scrollTo(0, 0));
  const readMarker = new ReadMarker(conversation, scroller, loadOlderMessages);
  const toolbar = createDetailToolbar("#messages", conversation.title, optionsButton);
  return {
    elements: [toolbar, createAudienceBar(conversation, state), readMarker.element, scroller, note, options, form],
    async refreshView() {
      const expectedCount = pageCount * PAGE_SIZE;
      const { messages, unreadRowIds } = await fetchConversation(conversation, pageCount);
      thread.dataset.empty = "No messages yet.";
      renderList(thread, messages, createMessage, getMessageKey);
      olderButton.hidden = messages.length < expectedCount;
      await readMarker.updateMark(unreadRowIds);
      await refreshNote();
    },
  };
}

function createUndeliveredList(state) {
  let pageCount = 1;
  const list = createElement("div.scroll.thread", { "data-empty": "No message is pending or failed." });
  const moreButton = createButton("button", "Show more", () => {
    pageCount++;
    requestRefresh();
  });
  moreButton.hidden = true;
  return {
    elements: [createDetailToolbar("#messages", "Not delivered"), moreButton, list],
    async refreshView() {
      const pending = await getJson(`/undelivered/pending?page_count=${pageCount}`);
      const failures = pageCount > 1 ? await fetchFailures(pageCount) : state.failures;
      const messages = [...pending.messages, ...failures.messages].sort((left, right) => right.row_id - left.row_id);
      const omittedCount = pending.omitted_count + failures.totalCount - failures.messages.length;
      moreButton.textContent = `Show more (${omittedCount} hidden)`;
      moreButton.hidden = !omittedCount;
      const createRow = (message) =>
        createMessage(message, `To ${formatName(message)}${message.is_private ? " (private)" : ""}`);
      renderList(list, messages, createRow, getMessageKey);
      if (list.isConnected && !document.hidden) {
        if (countNewFailures(state.failures)) requestRefresh();
        markFailuresListed(state.failures);
      }
    },
  };
}

/** `contact` is a conversation, or a member or an address with no recent conversation. */
function createContactRow(contact, selectedKey) {
  const key = getConversationKey(contact);
  const message = contact.last_message;
  const previewParts = message ? [formatLabel(message), message.text] : [contact.team, contact.role];
  const author = message?.sent_by ?? (message?.recipient && "You");
  return createElement(
    "a.row",
    { href: `#messages/${key}`, "aria-current": key === selectedKey },
    createLine(
      createElement("strong", {}, formatName(contact)),
      contact.is_private && createChip("neutral", "Private"),
      message && createElement("small", {}, createAge(message.received_at_s ?? message.created_at_s)),
    ),
    createLine(
      createElement("p.preview", {}, author && `${author}: `, previewParts.filter(Boolean).join(" · ")),
      ["pending", "failed"].includes(message?.status) && createDeliveryState(message)[0],
      contact.unread_count && createElement("b.count", {}, contact.unread_count),
    ),
  );
}

/** Return the recent conversations, then command and the other members, coordinators first. */
function listContacts(state, query) {
  const typedAddress = query.toLowerCase().replace(/[\s:<>-]/g, "");
  const recentKeys = new Set(state.conversations.map(getConversationKey));
  const members = state.members
    .map((member) => ({ ...member, is_private: member.role === "coordinator" }))
    .sort((left, right) => compareNames(left.role, right.role));
  const others = [state.command, ...members].filter(
    (peer) => peer && !recentKeys.has(getConversationKey(peer)),
  );
  const contacts = [...state.conversations, ...others];
  if (/^[0-9a-f]{32}$/.test(typedAddress)) {
    return [contacts.find(({ address }) => address === typedAddress) ?? { address: typedAddress }];
  }
  return contacts.filter((contact) =>
    matchesQuery(query, formatName(contact), state.teamNames.get(contact.address)),
  );
}

function createDetail(selection, state) {
  if (selection === "undelivered") return createUndeliveredList(state);
  if (selection) return createConversation(getConversation(selection, state), state);
  return {
    elements: [createElement("div.pane", { "data-empty": "Choose a conversation." })],
    refreshView() {},
  };
}

export function createView(selection, state) {
  const selectedKey = getConversation(selection, state).key;
  const list = createElement("div", { "data-empty": "No call sign matches." });
  const undeliveredLink = createElement("div");
  const renderContacts = () =>
    renderTruncatedList(
      list,
      listContacts(state, search.value),
      (contact) => createContactRow(contact, selectedKey),
      getConversationKey,
    );
  const createUndeliveredRow = ([pendingCount, failedCount]) =>
    createElement(
      "a.row",
      { href: "#messages/undelivered", "aria-current": selection === "undelivered" },
      createLine(
        createElement("p", {}, "Not delivered"),
        pendingCount && createChip("warning", `${pendingCount} pending`),
        failedCount && createChip("danger", `${failedCount} failed`),
        "›",
      ),
    );
  const search = createSearchInput("Find a call sign or address", renderContacts);
  const renderSidebar = () => {
    renderList(
      undeliveredLink,
      [[state.status.messages.pending, state.failures.totalCount]],
      createUndeliveredRow,
    );
    renderContacts();
  };
  const detail = createDetail(selection, state);
  renderSidebar();
  return {
    elements: createPanes(search, [undeliveredLink, list], detail),
    refreshView() {
      renderSidebar();
      return detail.refreshView();
    },
  };
}
