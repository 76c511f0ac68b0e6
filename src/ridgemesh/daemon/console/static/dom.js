// Element construction. Strings always become text nodes, so no message is ever parsed as HTML.

import { requestRefresh } from "./api.js";
import { formatAge } from "./format.js";

/** `selector` is "tag.class.class". Function attributes are event listeners; empty children are skipped. */
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classNames);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.filter(Boolean));
  return element;
}

const renderedRows = new WeakMap();

/** Show one row per item. Rows of unchanged items stay in the document, so a refresh loses no tap. */
export function renderList(container, items, createRow) {
  const previousRows = renderedRows.get(container) ?? new Map();
  const rows = new Map();
  for (const item of items) {
    const key = JSON.stringify(item);
    rows.set(key, previousRows.get(key) ?? createRow(item));
  }
  for (const [key, row] of previousRows) if (!rows.has(key)) row.remove();
  let next = container.firstChild;
  for (const row of rows.values()) {
    if (row === next) next = row.nextSibling;
    else container.insertBefore(row, next);
  }
  renderedRows.set(container, rows);
}

const ROW_COUNT_STEP = 100;

/** Render the first rows of `items`, followed by a button that shows more of them. */
export function renderTruncatedList(container, items, createRow) {
  const rowCount = Number((container.dataset.rowCount ??= ROW_COUNT_STEP));
  const omittedCount = items.length - rowCount;
  const extendList = () => {
    container.dataset.rowCount = Number(container.dataset.rowCount) + ROW_COUNT_STEP;
    requestRefresh();
  };
  renderList(container, omittedCount > 0 ? [...items.slice(0, rowCount), { omittedCount }] : items, (item) =>
    item.omittedCount
      ? createButton("button.more", `Show more (${omittedCount} hidden)`, extendList)
      : createRow(item),
  );
}

export function showError(error) {
  const dialog = document.querySelector("#error-dialog");
  dialog.querySelector("p").textContent = error.message;
  dialog.querySelector("button").onclick = () => dialog.close();
  dialog.showModal();
}

async function runAction(button, action) {
  if (button.disabled) return;
  button.disabled = true;
  try {
    await action();
  } catch (error) {
    showError(error);
  } finally {
    button.disabled = false;
  }
}

const DOUBLE_CLICK_INTERVAL_MS = 800;
const DOUBLE_CLICK_RADIUS_PX = 32;
let previousClick = null;

/** The first click of a double click can remove its button, and another record's then takes that position. */
function isClickDisplaced({ currentTarget: button, timeStamp: timeMs, clientX: x, clientY: y }) {
  const previous = previousClick;
  previousClick = { button, timeMs, x, y };
  return (
    previous?.button.isConnected === false &&
    timeMs - previous.timeMs < DOUBLE_CLICK_INTERVAL_MS &&
    Math.hypot(x - previous.x, y - previous.y) < DOUBLE_CLICK_RADIUS_PX
  );
}

/** Return a button that is disabled while `action` runs, and shows its error. */
export function createButton(selector, label, action) {
  const click = (event) => isClickDisplaced(event) || runAction(event.currentTarget, action);
  return createElement(selector, { type: "button", click }, label);
}

/** Return a form whose submit button behaves like that of `createButton`. */
export function createForm(selector, action, ...children) {
  const submit = (event) => {
    event.preventDefault();
    runAction(event.currentTarget.querySelector("button:not([type])"), action);
  };
  return createElement(selector, { submit }, ...children);
}

/** Return a button that copies the text of `element`. A plain HTTP page has no `navigator.clipboard`. */
export function createCopyButton(element) {
  return createButton("button", "Copy", () => {
    getSelection().selectAllChildren(element);
    document.execCommand("copy");
  });
}

export function createChip(tone, ...children) {
  return createElement(`span.chip.${tone}`, {}, ...children);
}

export function createLine(...children) {
  return createElement("div.line", {}, ...children);
}

export function createSearchInput(label, input) {
  return createElement("input", { type: "search", placeholder: label, "aria-label": label, input });
}

/** Return a sidebar with `control` above `lists`, and the pane of `detail`. A phone shows one of the two. */
export function createPanes(control, lists, detail) {
  const toolbar = createElement("div.toolbar", {}, createElement("div.pane", {}, control));
  return [
    createElement("section.pane.sidebar", {}, toolbar, createElement("div.scroll", {}, ...lists)),
    createElement("section.pane.detail", {}, ...detail.elements),
  ];
}

export function createDetailToolbar(backHref, title, ...actions) {
  const back = createElement("a.button.back", { href: backHref }, "‹ Back");
  return createElement("div.toolbar", {}, back, createElement("h1", {}, title), ...actions);
}

/** Return an element that shows the age of the Unix time `timeS`; `updateAges` keeps it current. */
export function createAge(timeS) {
  return createElement("span", { "data-time-s": timeS }, formatAge(timeS));
}

export function updateAges() {
  for (const element of document.querySelectorAll("[data-time-s]")) {
    const age = formatAge(Number(element.dataset.timeS));
    if (element.textContent !== age) element.textContent = age;
  }
}
