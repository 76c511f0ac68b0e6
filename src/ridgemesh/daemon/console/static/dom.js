// Element construction. Strings always become text nodes, so no message is ever parsed as HTML.

import { requestRefresh, UnknownOutcomeError } from "./api.js";
import { formatAge } from "./format.js";

const declarations = new WeakMap();

/**
 * `selector` is "tag.class.class". Function attributes are event listeners; empty children are skipped.
 * `renderList` can move a listener to an older element, so in a row it must find elements through its event.
 */
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classNames);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, callListener);
    else element.setAttribute(name, value);
  }
  element.append(...children.filter(Boolean));
  declarations.set(element, { selector, attributes, label: tag === "button" && element.textContent });
  return element;
}

function callListener(event) {
  declarations.get(event.currentTarget).attributes[event.type](event);
}

/** Nodes with equal signatures differ only in their listeners and, unless they are buttons, their children. */
const getSignature = (node) => JSON.stringify(declarations.get(node) ?? node.outerHTML ?? node.data);

/** Unlike `replaceChildren`, this does not detach the nodes that stay in order. */
function setChildren(parent, nodes) {
  const retainedNodes = new Set(nodes);
  for (const child of [...parent.childNodes]) if (!retainedNodes.has(child)) child.remove();
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}

/** Take the first of `oldNodes` with the signature of `newNode` and return it updated, or else `newNode`. */
function reuseNode(oldNodes, newNode) {
  const index = oldNodes.findIndex((node) => getSignature(node) === getSignature(newNode));
  if (index < 0) return newNode;
  const [node] = oldNodes.splice(index, 1);
  if (!declarations.has(node)) return node;
  declarations.set(node, declarations.get(newNode));
  if (node.localName === "button") return node;
  const oldChildren = [...node.childNodes];
  const children = [...newNode.childNodes].map((child) => reuseNode(oldChildren, child));
  setChildren(node, children);
  return node;
}

const renderedRows = new WeakMap();

/**
 * Show one row per item. If an item has changed but its `getId` has not, its row is updated in place,
 * because replacing an element would lose a tap in progress, the focus and the selection.
 */
export function renderList(container, items, createRow, getId = () => null) {
  const previousRows = renderedRows.get(container) ?? new Map();
  const itemsByJson = new Map(items.map((item) => [JSON.stringify(item), item]));
  const outdatedElements = new Map();
  for (const [json, { id, element }] of previousRows)
    if (!itemsByJson.has(json)) outdatedElements.set(id, [...(outdatedElements.get(id) ?? []), element]);
  const renderRow = (item) => {
    const id = getId(item);
    return { id, element: reuseNode(outdatedElements.get(id) ?? [], createRow(item)) };
  };
  const rows = new Map();
  for (const [json, item] of itemsByJson) rows.set(json, previousRows.get(json) ?? renderRow(item));
  const elements = [...rows.values()].map((row) => row.element);
  setChildren(container, elements);
  renderedRows.set(container, rows);
}

const ROW_COUNT_STEP = 100;

/** Render the first rows of `items`, followed by a button that shows more of them. */
export function renderTruncatedList(container, items, createRow, getId) {
  const rowCount = Number((container.dataset.rowCount ??= ROW_COUNT_STEP));
  const omittedCount = items.length - rowCount;
  const extendList = () => {
    container.dataset.rowCount = Number(container.dataset.rowCount) + ROW_COUNT_STEP;
    requestRefresh();
  };
  const createMoreButton = () => createButton("button.more", `Show more (${omittedCount} hidden)`, extendList);
  renderList(
    container,
    omittedCount > 0 ? [...items.slice(0, rowCount), { omittedCount }] : items,
    (item) => (item.omittedCount ? createMoreButton() : createRow(item)),
    (item) => (item.omittedCount ? null : getId(item)),
  );
}

/** An error can arrive while a person types, so the dialog takes neither the focus nor any key but Escape. */
export function showError(error) {
  const dialog = document.querySelector("#error-dialog");
  const [heading, note] =
    error instanceof UnknownOutcomeError
      ? ["The result is unknown", " It may have carried out this request, or may still do so."]
      : ["That did not work", ""];
  dialog.querySelector("h2").textContent = heading;
  dialog.querySelector("p").textContent = error.message + note;
  dialog.querySelector("button").onclick = () => dialog.close();
  document.onkeydown = ({ key }) => void (key === "Escape" && dialog.close());
  dialog.open = true; // `show()` would move the focus.
}

async function runAction(button, action) {
  if (button.disabled) return;
  button.disabled = true;
  try {
    await action(button);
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

/** Return a button that is disabled while `action(button)` runs, and shows its error. */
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

/** Return a button that copies its previous sibling's text. A plain HTTP page has no `navigator.clipboard`. */
export function createCopyButton() {
  return createButton("button", "Copy", (button) => {
    getSelection().selectAllChildren(button.previousSibling);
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
