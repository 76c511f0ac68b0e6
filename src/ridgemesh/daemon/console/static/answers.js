// Answers to a call-out: the one-tap buttons of a recipient, and the tally.

import { postJson } from "./api.js";
import { createButton, createChip, createElement } from "./dom.js";
import { formatTime, isRollCall } from "./format.js";
import { recordSeenMessage } from "./unread.js";

const ARRIVAL_DELAYS_S = { "15 min": 900, "30 min": 1800, "1 h": 3600, "2 h": 7200 };

export function createAnswerButtons(message, ...otherButtons) {
  const noticeId = message.notice_id ?? message.notice.notice_id;
  const postAnswer = (path, body) => {
    recordSeenMessage(message);
    return postJson(`/${path}/${noticeId}/answer`, body);
  };
  if (isRollCall(message)) return createButton("button.primary", "I am OK", () => postAnswer("roll-calls"));
  const createAnswerButton = (label, body) =>
    createButton("button", label, () => postAnswer("received-groups", body));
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

/** `callout` is the message that was answered. */
export function createAnswerChip({ is_coming: isComing, arrives_at_s: arrivesAtS }, callout) {
  if (isComing && isRollCall(callout)) return createChip("success", "Present");
  return isComing
    ? createChip("success", `Coming at ${formatTime(arrivesAtS)}`)
    : createChip("neutral", "Not available");
}

export function formatTally(group, memberCount) {
  const { coming_count: comingCount, unavailable_count: unavailableCount } = group;
  if (isRollCall(group)) return `${comingCount} present · ${memberCount - comingCount} no answer`;
  return `${comingCount} coming · ${unavailableCount} not available · ${memberCount - comingCount - unavailableCount} no answer`;
}
