// The Search view. A coordinator has a tab for each part of a search, and a searcher has one page.

import { createBriefingView } from "./briefing.js";
import { createClueView } from "./clues.js";
import { createElement } from "./dom.js";
import { createPeopleView } from "./people.js";
import { createFormView, createVoiceLogView } from "./radio_log.js";
import { createSearcherView } from "./searcher.js";
import { createSegmentView } from "./segments.js";

// Each function returns an `element`, `refreshView()` and optionally `closeView()`.
const TABS = new Map([
  ["segments", ["Segments", createSegmentView]],
  ["people", ["People", createPeopleView]],
  ["briefing", ["Briefing", createBriefingView]],
  ["clues", ["Clues", createClueView]],
  ["voice", ["Voice", createVoiceLogView]],
  ["forms", ["Forms", createFormView]],
]);

export function createView(selection, state) {
  const isCoordinator = state.status.role === "coordinator";
  const tabName = TABS.has(selection) ? selection : "segments";
  const content = (isCoordinator ? TABS.get(tabName)[1] : createSearcherView)(state);
  const links = [...TABS].map(([name, [label]]) =>
    createElement("a", { href: `#search/${name}`, "aria-current": name === tabName }, label),
  );
  return {
    elements: [createElement("section.pane", {}, isCoordinator && createElement("div.sections", {}, ...links), content.element)],
    refreshView: () => content.refreshView(),
    closeView: () => content.closeView?.(),
  };
}
