// The Messages view: the conversation list, one conversation, and the list of undelivered messages.

import { createSender, getJson, postJson, requestRefresh } from "./api.js";
import { formatCoordinates } from "./coordinates.js";
import { createDeliveryState, createResendButton } from "./delivery.js";
import {
  createAge,
  createButton,
  createChip,
  createDetailToolbar,
  createElement,
  createForm,
  createLine,
  createSearchInput,
  renderList,
  renderTruncatedList,
} from "./dom.js";
import { compareNames, formatLabel, formatName, formatTime, matchesQuery } from "./format.js";

const PAGE_SIZE = 50;
const DELAY_NOTE_MIN_S = 120;
const EXPIRY_OPTIONS_S = {
  "1 min": 60,
  "10 min": 600,
  "1 hour": 3600,
  "6 hours": 21_600,
  "24 hours": 86_400,
};
const EXPIRY_DEFAULT_S = 3600;

function createMessage(message, heading) {
  const isSent = "recipient" in message;
  const label = [heading, formatLabel(message)].filter(Boolean).join(" · ");
  let time = formatTime(message.created_at_s);
  if (message.received_at_s - message.created_at_s > DELAY_NOTE_MIN_S) {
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
      ...(isSent ? createDeliveryState(message) : []),
    ),
    createResendButton(message),
  );
  element.classList.toggle("sent", isSent);
  element.classList.toggle("emergency", message.is_emergency && (message.notice?.kind ?? "sos") === "sos");
  return element;
}

/** Return the newest `pageCount` pages of a conversation, newest first. */
async function fetchConversation(address, pageCount) {
  const messages = [];
  const parameters = new URLSearchParams({ limit: PAGE_SIZE });
  for (let index = 0; index < pageCount && messages.length === index * PAGE_SIZE; index++) {
    for (const message of (await getJson(`/conversations/${address}?${parameters}`)).messages) {
      parameters.set("sender" in message ? "before_inbox_row_id" : "before_outbox_row_id", message.row_id);
      messages.push(message);
    }
  }
  return messages;
}

function createComposer(address, handleSent) {
  const sendMessage = createSender("/outbox");
  const draftKey = `draft:${address}`;
  const saveDraft = () => sessionStorage.setItem(draftKey, text.value);
  const submitOnEnter = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    form.requestSubmit();
  };
  const text = createElement(
    "textarea",
    {
      rows: 1,
      placeholder: "Message",
      "aria-label": "Message",
      enterkeyhint: "send",
      input: saveDraft,
      keydown: submitOnEnter,
    },
    sessionStorage.getItem(draftKey),
  );
  const expiryOptions = Object.entries(EXPIRY_OPTIONS_S).map(
    ([label, expiryS]) => new Option(`Try for ${label}`, expiryS),
  );
  const expiry = createElement("select", { "aria-label": "Expiry" }, ...expiryOptions);
  expiry.value = EXPIRY_DEFAULT_S;
  const emergency = createElement("input", { type: "checkbox" });
  const options = createElement(
    "div.toolbar.composer",
    { hidden: "" },
    expiry,
    createElement("label.line", {}, emergency, "Emergency"),
  );
  const submitMessage = async () => {
    const submittedText = text.value;
    if (!submittedText.trim()) return;
    await sendMessage({
      to: address,
      text: submittedText,
      expiry_s: Number(expiry.value),
      is_emergency: emergency.checked,
    });
    text.value = text.value.replace(submittedText, ""); // Keep what was typed during the request.
    emergency.checked = false;
    saveDraft();
    handleSent();
  };
  const form = createForm(
    "form.toolbar.composer",
    submitMessage,
    text,
    createElement("button.primary", {}, "Send"),
  );
  return { form, options };
}

function createConversation(address, state) {
  const peer = [...state.conversations, ...state.members].find((item) => item.address === address) ?? { address };
  let pageCount = 1;
  let readRowId = 0;
  const thread = createElement("div.thread");
  const olderButton = createButton("button", "Show older messages", () => {
    pageCount++;
    requestRefresh();
  });
  olderButton.hidden = true;
  const scroller = createElement("div.scroll.thread", {}, thread, olderButton);
  const { form, options } = createComposer(address, () => scroller.scrollTo(0, 0));
  const optionsButton = createButton("button", "Options", () => options.toggleAttribute("hidden"));
  return {
    elements: [createDetailToolbar("#messages", formatName(peer), optionsButton), scroller, options, form],
    async refreshView() {
      const messages = await fetchConversation(address, pageCount);
      thread.dataset.empty = "No messages yet.";
      renderList(thread, messages, createMessage);
      olderButton.hidden = messages.length < pageCount * PAGE_SIZE;
      const rowId = messages.find((message) => "sender" in message)?.row_id;
      if (rowId > readRowId && thread.isConnected && !document.hidden) {
        await postJson(`/conversations/${address}/read`, { row_id: rowId });
        readRowId = rowId;
      }
    },
  };
}

function createUndeliveredList() {
  const list = createElement("div.scroll.thread", { "data-empty": "No message is pending or failed." });
  return {
    elements: [createDetailToolbar("#messages", "Not delivered"), list],
    async refreshView() {
      const pages = await Promise.all(
        ["pending", "failed"].map((status) => getJson(`/outbox?status=${status}`)),
      );
      const messages = pages
        .flatMap((page) => page.messages)
        .sort((left, right) => right.row_id - left.row_id);
      renderList(list, messages, (message) => createMessage(message, `To ${formatName(message)}`));
    },
  };
}

/** `contact` is a conversation, or a member or an address with no recent conversation. */
function createContactRow(contact, selectedAddress) {
  const message = contact.last_message;
  const previewParts = message ? [formatLabel(message), message.text] : [contact.team, contact.role];
  return createElement(
    "a.row",
    { href: `#messages/${contact.address}`, "aria-current": contact.address === selectedAddress },
    createLine(
      createElement("strong", {}, formatName(contact)),
      message && createElement("small", {}, createAge(message.received_at_s ?? message.created_at_s)),
    ),
    createLine(
      createElement("p.preview", {}, message?.recipient && "You: ", previewParts.filter(Boolean).join(" · ")),
      ["pending", "failed"].includes(message?.status) && createDeliveryState(message)[0],
      contact.unread_count && createElement("b.count", {}, contact.unread_count),
    ),
  );
}

/** Return the recent conversations, then the other members, coordinators first. */
function listContacts(state, query) {
  const typedAddress = query.toLowerCase().replace(/[\s:<>-]/g, "");
  const recentAddresses = new Set(state.conversations.map(({ address }) => address));
  const members = state.members
    .filter(({ address }) => !recentAddresses.has(address))
    .sort((left, right) => compareNames(left.role, right.role));
  const contacts = [...state.conversations, ...members];
  if (/^[0-9a-f]{32}$/.test(typedAddress)) {
    return [contacts.find(({ address }) => address === typedAddress) ?? { address: typedAddress }];
  }
  return contacts.filter((contact) => matchesQuery(query, formatName(contact)));
}

function createDetail(selection, state) {
  if (selection === "undelivered") return createUndeliveredList();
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
  const createUndeliveredRow = (pendingCount) =>
    createElement(
      "a.row",
      { href: "#messages/undelivered", "aria-current": selection === "undelivered" },
      createLine(
        createElement("p", {}, "Not delivered"),
        pendingCount && createChip("warning", `${pendingCount} pending`),
        "›",
      ),
    );
  const search = createSearchInput("Find a call sign or address", renderContacts);
  const renderSidebar = () => {
    renderList(undeliveredLink, [state.status.messages.pending], createUndeliveredRow);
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
