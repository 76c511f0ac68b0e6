// Read marks. A message counts as read only after it has been visible.

import { postJson, requestRefresh } from "./api.js";
import { createButton, createElement } from "./dom.js";

const READABLE_HEIGHT_MIN_PX = 32;

/**
 * Follows the `[data-row-id]` elements in `scroller`. The node stores one read mark, in order of arrival,
 * so the mark stops before the first message that has not been visible. `element` counts such messages.
 */
export class ReadMarker {
  #postMark;
  #scroller;
  #loadOlderMessages;
  #unreadRowIds = [];
  #displayedRowIds = new Set();
  #isSeeking = false;
  #label = createElement("p");

  constructor({ address, is_private: isPrivate }, scroller, loadOlderMessages) {
    this.#postMark = (rowId) =>
      postJson(`/conversations/${address}/read`, { row_id: rowId, is_private: isPrivate });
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
    this.#recordDisplayedMessages();
    const hiddenRowIds = this.#listHiddenRowIds();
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
    return this.#displayedRowIds.size > previousCount;
  }

  #showNextMessage() {
    const [rowId] = this.#listHiddenRowIds();
    const element = this.#scroller.querySelector(`[data-row-id="${rowId}"]`);
    element?.scrollIntoView({ block: "start" });
    this.#isSeeking = Boolean(rowId) && !element && this.#loadOlderMessages();
  }
}
