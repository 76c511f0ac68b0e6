// The Messages view: the conversation list, one conversation, and the list of undelivered messages.

import { getJson, postJson, requestRefresh } from "./api.js";
import { createComposer } from "./composer.js";
import { formatCoordinates } from "./coordinates.js";
import { createDeliveryState, createResendButton } from "./delivery.js";
import {
  createAge,
  createButton,
  createChip,
  createDetailToolbar,
  createElement,
  createLine,
  createSearchInput,
  renderList,
  renderTruncatedList,
} from "./dom.js";
import { countNewFailures, markFailuresListed } from "./failures.js";
import { compareNames, formatLabel, formatName, formatTime, matchesQuery } from "./format.js";
import { ReadMarker } from "./unread.js";

const PAGE_SIZE = 50;
const DELAY_NOTE_MIN_S = 120;

function describeAudience(message) {
  if (message.sent_by) return `Sent by ${message.sent_by}`;
  return message.is_to_command ? "To command" : message.is_shared && "Visible to all coordinators";
}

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

function createMessage(message, heading) {
  const isSent = "recipient" in message;
  const label = [heading, describeAudience(message), formatLabel(message)].filter(Boolean).join(" · ");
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
async function fetchConversation(address, pageCount) {
  const messages = [];
  let unreadRowIds = null;
  const parameters = new URLSearchParams({ limit: PAGE_SIZE });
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

function createConversation(address, state) {
  const peer = listContacts(state, address)[0] ?? { address };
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
  const canBePrivate =
    state.status.role === "coordinator" &&
    state.members.some((member) => member.address === address && member.role === "handheld");
  const { form, options, optionsButton } = createComposer(address, canBePrivate, () =>
    scroller.scrollTo(0, 0),
  );
  const readMarker = new ReadMarker(address, scroller, loadOlderMessages);
  const toolbar = createDetailToolbar("#messages", formatName(peer), optionsButton);
  return {
    elements: [toolbar, readMarker.element, scroller, options, form],
    async refreshView() {
      const expectedCount = pageCount * PAGE_SIZE;
      const { messages, unreadRowIds } = await fetchConversation(address, pageCount);
      thread.dataset.empty = "No messages yet.";
      renderList(thread, messages, createMessage);
      olderButton.hidden = messages.length < expectedCount;
      await readMarker.updateMark(unreadRowIds);
    },
  };
}

function createUndeliveredList(state) {
  const list = createElement("div.scroll.thread", { "data-empty": "No message is pending or failed." });
  return {
    elements: [createDetailToolbar("#messages", "Not delivered"), list],
    async refreshView() {
      const pending = (await getJson("/outbox?status=pending")).messages;
      const messages = [...pending, ...state.failures].sort((left, right) => right.row_id - left.row_id);
      renderList(list, messages, (message) => createMessage(message, `To ${formatName(message)}`));
      if (list.isConnected && !document.hidden && countNewFailures(state.failures)) {
        markFailuresListed(state.failures);
        requestRefresh();
      }
    },
  };
}

/** `contact` is a conversation, or a member or an address with no recent conversation. */
function createContactRow(contact, selectedAddress) {
  const message = contact.last_message;
  const previewParts = message ? [formatLabel(message), message.text] : [contact.team, contact.role];
  const author = message?.recipient && `${message.sent_by ?? "You"}: `;
  return createElement(
    "a.row",
    { href: `#messages/${contact.address}`, "aria-current": contact.address === selectedAddress },
    createLine(
      createElement("strong", {}, formatName(contact)),
      message && createElement("small", {}, createAge(message.received_at_s ?? message.created_at_s)),
    ),
    createLine(
      createElement("p.preview", {}, author, previewParts.filter(Boolean).join(" · ")),
      ["pending", "failed"].includes(message?.status) && createDeliveryState(message)[0],
      contact.unread_count && createElement("b.count", {}, contact.unread_count),
    ),
  );
}

/** Return the recent conversations, then command and the other members, coordinators first. */
function listContacts(state, query) {
  const typedAddress = query.toLowerCase().replace(/[\s:<>-]/g, "");
  const recentAddresses = new Set(state.conversations.map(({ address }) => address));
  const members = [...state.members].sort((left, right) => compareNames(left.role, right.role));
  const others = [state.command, ...members].filter((peer) => peer && !recentAddresses.has(peer.address));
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
  if (selection) return createConversation(selection, state);
  return {
    elements: [createElement("div.pane", { "data-empty": "Choose a conversation." })],
    refreshView() {},
  };
}

export function createView(selection, state) {
  const list = createElement("div", { "data-empty": "No call sign matches." });
  const undeliveredLink = createElement("div");
  const renderContacts = () =>
    renderTruncatedList(list, listContacts(state, search.value), (contact) =>
      createContactRow(contact, selection),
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
      [[state.status.messages.pending, state.failures.length]],
      createUndeliveredRow,
    );
    renderContacts();
  };
  const detail = createDetail(selection, state);
  renderSidebar();
  return {
    elements: [
      createElement(
        "section.pane.sidebar",
        {},
        createElement("div.toolbar", {}, search),
        createElement("div.scroll", {}, undeliveredLink, list),
      ),
      createElement("section.pane.detail", {}, ...detail.elements),
    ],
    refreshView() {
      renderSidebar();
      return detail.refreshView();
    },
  };
}
