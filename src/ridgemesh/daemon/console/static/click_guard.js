// Ignores a click that was aimed at another banner or card, so that nobody acknowledges or answers one unread.

const REACTION_TIME_MS = 800;
const BUTTON_SELECTOR = "#alerts .banner > button, #alerts .answers button, #sos-list .wrap > button";

const replacementTimesMs = new WeakMap(); // When a container took the screen position of another.
let clickedContainer = null;

const getContainer = (button) => button?.closest(".banner, article");

function filterClick(event) {
  const container = getContainer(event.target.closest(BUTTON_SELECTOR));
  if (event.timeStamp < replacementTimesMs.get(container) + REACTION_TIME_MS) event.stopPropagation();
  else clickedContainer = container;
}

document.addEventListener("click", filterClick, { capture: true });

function measureContainers() {
  const containers = [...document.querySelectorAll(BUTTON_SELECTOR)].map(getContainer);
  return new Map(containers.map((container) => [container, container.getBoundingClientRect()]));
}

const hasOverlap = (first, second) => Math.min(first.bottom, second.bottom) - Math.max(first.top, second.top) > 1;

/** Call `render`, which may add, move or scroll banners and cards. */
export function guardClicks(render) {
  const before = measureContainers();
  render();
  const after = measureContainers();
  // A person expects the result of an own click, and `createButton` ignores the second half of a double click.
  const isClickResult = before.has(clickedContainer) && !after.has(clickedContainer);
  if (isClickResult && [...after.keys()].every((container) => before.has(container))) return;
  for (const [container, rectangle] of after) {
    if (before.get(container)?.top === rectangle.top) continue;
    if ([...before].some(([other, otherRectangle]) => other !== container && hasOverlap(rectangle, otherRectangle)))
      replacementTimesMs.set(container, performance.now());
  }
}
