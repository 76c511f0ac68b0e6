// What a searcher needs of the search: the briefing, the team's segments, the own status and the own clues.

import { getJson, postJson } from "./api.js";
import { createBriefingCard } from "./briefing.js";
import { refreshClues } from "./clues.js";
import { createAge, createButton, createChip, createElement, createLine, renderList } from "./dom.js";
import { formatTime } from "./format.js";
import { KIND_LABELS } from "./shape_layer.js";

export const SHAPES_SELECTION = "shapes";

const STATUS_LABELS = { deployed: "I am heading out", returning: "I am returning" };
const DELIVERY_CHIPS = {
  pending: ["warning", "Command does not know yet"],
  delivered: ["success", "Command knows"],
  failed: ["danger", "It did not reach command"],
};

function createStatusCard({ status, changed_at_s: changedAtS, delivery }) {
  const createStatusButton = ([value, label]) => createButton("button", label, () => postJson("/own-status", { status: value }));
  return createElement(
    "div.card.stack",
    { id: "own-status" },
    createElement("div.fields", {}, ...Object.entries(STATUS_LABELS).map(createStatusButton)),
    status in STATUS_LABELS &&
      createElement(
        "div.line.wrap",
        {},
        createElement("small", {}, `You said “${STATUS_LABELS[status]}” at ${formatTime(changedAtS)}.`),
        delivery && createChip(...DELIVERY_CHIPS[delivery]),
      ),
  );
}

function describeUpdate({ request, created_at_s: createdAtS }) {
  if (request?.status === "pending") return ["Your request has not reached command yet."];
  if (request?.status === "failed") return ["Your request did not reach command."];
  const purpose = "the briefing, your teammates' positions, and clues and hazards nearby";
  if (createdAtS) return ["Last update ", createAge(createdAtS), `, with ${purpose}.`];
  return [request ? "Command has your request, and its answer is on the way." : `It brings ${purpose}.`];
}

function createTeamCard({ shapes, view, team, assignment }) {
  const createShapeLines = (shape) => [
    createLine(createElement("strong", {}, shape.name), createChip(shape.kind === "segment" ? "info" : "danger", KIND_LABELS[shape.kind])),
    createElement("p.text", {}, shape.note),
  ];
  return createElement(
    "div.card.stack",
    { id: "own-segments" },
    createElement("h2", {}, team ? `Your team: ${team}` : "Your ground"),
    createElement("p.text", {}, assignment),
    ...shapes.flatMap(createShapeLines),
    !shapes.some(({ kind }) => kind === "segment") && createElement("small", {}, "You have no segment."),
    createElement(
      "div.fields",
      {},
      createElement("a.button.primary", { href: `#map/${SHAPES_SELECTION}` }, "Show on the map"),
      createButton("button", "Ask for an update", () => postJson("/team-view")),
    ),
    createElement("small", {}, ...describeUpdate(view)),
  );
}

export function createSearcherView(state) {
  const [briefingCard, teamCard, statusCard] = [0, 1, 2].map(() => createElement("div"));
  const clueList = createElement("div.stack");
  const page = createElement("div.page.stack", {}, briefingCard, teamCard, statusCard, clueList);
  return {
    element: createElement("div.scroll", {}, page),
    async refreshView() {
      const paths = ["/briefing", "/shapes", "/team-view", "/own-status"];
      const [briefing, { shapes }, view, ownStatus] = await Promise.all(paths.map(getJson));
      renderList(briefingCard, [briefing], createBriefingCard);
      renderList(teamCard, [{ shapes, view, team: state.ownTeam, assignment: state.ownAssignment?.text }], createTeamCard);
      renderList(statusCard, [ownStatus], createStatusCard);
      await refreshClues(clueList, state);
    },
  };
}
