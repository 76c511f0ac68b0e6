// Answers to a call-out: the one-tap buttons of a recipient, and the tally.

import { postJson } from "./api.js";
import { createButton, createChip, createElement } from "./dom.js";
import { formatTime } from "./format.js";

const ARRIVAL_DELAYS_S = { "15 min": 900, "30 min": 1800, "1 h": 3600, "2 h": 7200 };

export function createAnswerButtons(noticeId, ...otherButtons) {
  const createAnswerButton = (label, body) =>
    createButton("button", label, () => postJson(`/received-groups/${noticeId}/answer`, body));
  const comingButtons = Object.entries(ARRIVAL_DELAYS_S).map(([label, delayS]) =>
    createAnswerButton(label, { is_coming: true, arrival_delay_s: delayS }),
  );
  return createElement(
    "section.answers",
    {},
    createElement(
      "div.line",
      { role: "group", "aria-label": "Coming in" },
      createElement("span", {}, "Coming in"),
      ...comingButtons,
    ),
    createElement("div.line", {}, createAnswerButton("Not available", { is_coming: false }), ...otherButtons),
  );
}

export function createAnswerChip({ is_coming: isComing, arrives_at_s: arrivesAtS }) {
  return isComing
    ? createChip("success", `Coming at ${formatTime(arrivesAtS)}`)
    : createChip("neutral", "Not available");
}

export function formatTally({ coming_count: comingCount, unavailable_count: unavailableCount }, memberCount) {
  return `${comingCount} coming · ${unavailableCount} not available · ${memberCount - comingCount - unavailableCount} no answer`;
}
