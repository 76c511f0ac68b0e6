// Read marks. A message counts as read only after it has been visible.

import { getJson, postJson, requestRefresh } from "./api.js";
import { getConversationKey, getReplyRoute } from "./conversations.js";
import { createButton, createElement } from "./dom.js";

const READABLE_HEIGHT_MIN_PX = 32;
const STORAGE_KEY = "seen-messages";

// By conversation, the rows that this tab has shown and that the node's read mark has not reached.
const seenRowIds = JSON.parse(sessionStorage.getItem(STORAGE_KEY)) ?? {};

function saveSeenRowIds(key, rowIds) {
  seenRowIds[key] = rowIds.length ? [...new Set(rowIds)] : undefined;
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(seenRowIds));
}

const postMark = ({ address, is_private: isPrivate }, rowId) =>
  postJson(`/conversations/${address}/read`, { row_id: rowId, is_private: isPrivate });

/** Count the inbox message `message` as read, although its conversation is not open. */
export function recordSeenMessage(message) {
  const key = getReplyRoute(message).split("/")[1];
  saveSeenRowIds(key, [...(seenRowIds[key] ?? []), message.row_id]);
}

/** Lower the unread counts in `list`, a response to `GET /conversations`, and advance the read marks. */
export async function subtractSeenMessages(list) {
  for (const conversation of list.conversations) {
    const key = getConversationKey(conversation);
    if (!seenRowIds[key]) continue;
    const query = `limit=1&is_private=${Number(conversation.is_private)}`;
    const { unread_row_ids: rowIds } = await getJson(`/conversations/${conversation.address}?${query}`);
    const unseenRowIds = rowIds.filter((rowId) => !seenRowIds[key]?.includes(rowId));
    saveSeenRowIds(key, rowIds.filter((rowId) => !unseenRowIds.includes(rowId)));
    list.unread_count += unseenRowIds.length - conversation.unread_count;
    conversation.unread_count = unseenRowIds.length;
    const rowId = rowIds.findLast((candidate) => candidate < (unseenRowIds[0] ?? Infinity));
    // A full disk must not stop the refresh that shows an SOS.
    if (rowId) await postMark(conversation, rowId).catch(() => saveSeenRowIds(key, []));
  }
}

/**
 * Follows the `[data-row-id]` elements in `scroller`. The node stores one read mark, in order of arrival,
 * so the mark stops before the first message that has not been visible. `element` counts such messages.
 */
export class ReadMarker {
  #key;
  #postMark;
  #scroller;
  #loadOlderMessages;
  #unreadRowIds = [];
  #displayedRowIds;
  #isSeeking = false;
  #label = createElement("p");

  constructor(conversation, scroller, loadOlderMessages) {
    this.#key = getConversationKey(conversation);
    this.#displayedRowIds = new Set(seenRowIds[this.#key]);
    this.#postMark = (rowId) => postMark(conversation, rowId);
    this.#scroller = scroller;
    this.#loadOlderMessages = loadOlderMessages;
    this.element = createElement(
      "div.toolbar.line.warning.unread",
      { hidden: "" },
      this.#label,
      createButton("button", "Show", () => this.#showNextMessage()),
      createButton("button", "Mark read", () => this.#postMark(this.#unreadRowIds.at(-1))),
    );
    scroller.addEventListener("scroll", () => this.#recordDisplayedMessages() && requestRefresh());
  }

  /** `unreadRowIds` are in ascending order. */
  async updateMark(unreadRowIds) {
    this.#unreadRowIds = unreadRowIds;
    if (!this.#scroller.isConnected || document.hidden) return;
    if (this.#isSeeking) this.#showNextMessage();
    const hasChanged = this.#recordDisplayedMessages();
    const hiddenRowIds = this.#listHiddenRowIds();
    if (hasChanged && hiddenRowIds.length) requestRefresh();
    this.#label.textContent = `${hiddenRowIds.length} unread`;
    this.element.hidden = !hiddenRowIds.length;
    const rowId = unreadRowIds.findLast((candidate) => candidate < (hiddenRowIds[0] ?? Infinity));
    if (rowId) await this.#postMark(rowId);
  }

  #listHiddenRowIds() {
    return this.#unreadRowIds.filter((rowId) => !this.#displayedRowIds.has(rowId));
  }

  /** Return whether a message has become visible. */
  #recordDisplayedMessages() {
    const viewport = this.#scroller.getBoundingClientRect();
    const hiddenRowIds = new Set(this.#listHiddenRowIds());
    const previousCount = this.#displayedRowIds.size;
    for (const element of this.#scroller.querySelectorAll("[data-row-id]")) {
      const rowId = Number(element.dataset.rowId);
      if (!hiddenRowIds.has(rowId)) continue;
      const { top, bottom } = (element.querySelector(".text:not(:empty)") ?? element).getBoundingClientRect();
      const visibleHeightPx = Math.min(bottom, viewport.bottom) - Math.max(top, viewport.top);
      if (visibleHeightPx >= Math.min(READABLE_HEIGHT_MIN_PX, bottom - top - 1))
        this.#displayedRowIds.add(rowId);
    }
    const [firstHiddenRowId] = this.#listHiddenRowIds();
    saveSeenRowIds(this.#key, [...this.#displayedRowIds].filter((rowId) => rowId > firstHiddenRowId));
    return this.#displayedRowIds.size > previousCount;
  }

  #showNextMessage() {
    const [rowId] = this.#listHiddenRowIds();
    const element = this.#scroller.querySelector(`[data-row-id="${rowId}"]`);
    element?.scrollIntoView({ block: "start" });
    this.#isSeeking = Boolean(rowId) && !element && this.#loadOlderMessages();
  }
}
