// The SOS view: the send button, and the sent and received alerts.

import {
  createAlertActions,
  createAlertPosition,
  describeUndeliveredUpdate,
  hasAlertEnded,
  isAlertCurrent,
} from "./alerts.js";
import { getJson, postJson } from "./api.js";
import { guardClicks } from "./click_guard.js";
import { formatCoordinates } from "./coordinates.js";
import { createDeliveryRow } from "./delivery.js";
import { createAge, createButton, createChip, createElement, createLine, renderList } from "./dom.js";
import { Draft } from "./drafts.js";
import { formatName, formatTime, getAgeS } from "./format.js";
import { getBrowserFix, OwnPosition } from "./own_position.js";
import { getLastAlert, listUnsavedAlerts, submitAlert } from "./sos_queue.js";

const REPEAT_INTERVAL_MIN_S = 60;
const COMPOSER_INTERVAL_MS = 1000;
const DEFAULT_HINT = "One tap alerts the coordinators on duty.";
const STATE_CHIPS = {
  open: ["danger", "Not acknowledged"],
  acknowledged: ["success", "Acknowledged"],
  cancelled: ["neutral", "Cancelled"],
  closed: ["neutral", "Closed"],
};

function createStateChip(alert) {
  const [tone] = describeUndeliveredUpdate(alert) ?? [];
  if (!tone) return createChip(...STATE_CHIPS[alert.state]);
  return createChip(tone, alert.is_own ? "Cancellation not delivered" : "Sender not told yet");
}

function createUpdateDeliveries({ is_own: isOwn, update_deliveries: deliveries }) {
  const heading = createElement("small", {}, isOwn ? "Your cancellation" : "Acknowledgement");
  return deliveries.length && createElement("div.update", {}, heading, ...deliveries.map(createDeliveryRow));
}

/** Another SOS can be for another casualty, so the user decides whether it ends too. */
async function cancelAlert(alert, state) {
  if (!confirm("Tell the recipients that you no longer need help?")) return;
  const others = state.alerts.filter(
    (other) => other.is_own && !hasAlertEnded(other) && other.notice_id !== alert.notice_id,
  );
  const describeAlert = (other) => `${formatTime(other.created_at_s)} ${other.text}`.trim();
  const question = `You have also sent:\n${others.map(describeAlert).join("\n")}\nCancel every SOS of yours?`;
  const cancelledAlerts = others.length && confirm(question) ? [alert, ...others] : [alert];
  for (const { notice_id: id } of cancelledAlerts) await postJson(`/sos/${id}/cancel`);
}

function createAlertCard(alert, state) {
  const closeAlert = () =>
    confirm(
      `End the SOS from ${formatName(alert)} for all coordinators? Do so only if you know that no help is needed.`,
    ) && postJson(`/sos/${alert.notice_id}/close`);
  const history = [
    `Sent ${formatTime(alert.created_at_s)}`,
    ...alert.acknowledgements.map(
      (record) => `acknowledged by ${formatName(record)} ${formatTime(record.acknowledged_at_s)}`,
    ),
    alert.cancelled_at_s && `cancelled ${formatTime(alert.cancelled_at_s)}`,
    alert.closed_at_s && `closed by ${alert.closed_by} ${formatTime(alert.closed_at_s)}`,
  ];
  return createElement(
    "article.card.stack",
    {},
    createLine(
      createElement("h2", {}, alert.is_own ? "Your SOS" : `SOS from ${formatName(alert)}`),
      createStateChip(alert),
    ),
    createElement("p.text", {}, alert.text),
    createAlertPosition(alert),
    createElement("small", {}, history.filter(Boolean).join(" · ")),
    alert.heard_at_s &&
      !hasAlertEnded(alert) &&
      createElement("small", {}, "Sender last heard ", createAge(alert.heard_at_s)),
    alert.is_nearby_alerted &&
      createElement("small", {}, "Also sent to your team and to handhelds in range."),
    alert.is_own
      ? createElement("div", {}, ...alert.deliveries.map(createDeliveryRow))
      : createElement("div.line.wrap", {}, ...createAlertActions(alert)),
    createUpdateDeliveries(alert),
    alert.is_own && !hasAlertEnded(alert) && createButton("button", "Cancel SOS", () => cancelAlert(alert, state)),
    !alert.is_own &&
      state.status.role === "coordinator" &&
      !hasAlertEnded(alert) &&
      createButton("button", "Close SOS", closeAlert),
  );
}

export function createView(selection, state) {
  const ownPosition = new OwnPosition();
  let isTapIgnored = false;

  function describePosition() {
    const browserPosition = ownPosition.getBrowserPosition();
    const fix = browserPosition ?? ownPosition.nodePosition;
    if (fix === null) return []; // The node has not responded yet, and will add its own position.
    if (!fix) return ["No position is known. Describe where you are."];
    const source = browserPosition ? "from this browser, " : "";
    return [`Position: ${formatCoordinates(fix.location)}, ${source}`, createAge(fix.fixed_at_s)];
  }

  function isRepeatedTap() {
    const lastAlert = getLastAlert(); // `state.alerts` has it only after the next refresh.
    const alert =
      state.alerts.find(
        ({ is_own: isOwn, notice_id: id }) => isOwn && (!lastAlert || id === lastAlert.notice_id),
      ) ?? lastAlert;
    const isRecent = alert && Math.abs(getAgeS(alert.created_at_s)) < REPEAT_INTERVAL_MIN_S;
    return listUnsavedAlerts().length > 0 || (isRecent && !hasAlertEnded(alert));
  }

  /** The hint follows the alert's state, which can change at any time after an ignored tap. */
  function renderHint() {
    isTapIgnored &&= Boolean(isRepeatedTap());
    const reason = listUnsavedAlerts().length
      ? "Your SOS is not sent yet, and this page keeps trying."
      : "Your SOS is already active.";
    hint.textContent = isTapIgnored ? `${reason} To send another now, add a text.` : DEFAULT_HINT;
  }

  async function sendAlert() {
    isTapIgnored = isRepeatedTap() && !text.value.trim();
    renderHint();
    if (isTapIgnored) return;
    // An SOS never waits for a fix. The node chooses between this one and its own, as `describePosition` does.
    const fix = getBrowserFix();
    const submission = submitAlert({ text: text.value, location: fix?.location }, fix?.timestamp);
    draft.reset();
    await submission;
  }

  const label = "What happened? (optional)";
  const text = createElement("input", { placeholder: label, "aria-label": label });
  const draft = new Draft("sos", { text });
  const hint = createElement("p", {}, DEFAULT_HINT);
  const position = createElement("small", { id: "sos-position" });
  const list = createElement("div.stack", { id: "sos-list" });
  const sendButton = createButton("button.sos-button", "Send SOS", sendAlert);
  const composer = createElement(
    "div.card.stack",
    {},
    sendButton,
    text,
    createElement("div", {}, hint, position),
  );
  // These must not depend on `refreshView`, which is not called while the node is unreachable.
  function renderComposer() {
    renderHint();
    position.replaceChildren(...describePosition());
  }
  const composerTimer = setInterval(renderComposer, COMPOSER_INTERVAL_MS);
  if (state.status.role === "handheld") ownPosition.startWatching();
  return {
    elements: [createElement("section.scroll", {}, createElement("div.page.stack", {}, composer, list))],
    async refreshView() {
      const isRepeat = state.alerts.some((alert) => alert.is_own && isAlertCurrent(alert));
      sendButton.textContent = isRepeat ? "Send another SOS" : "Send SOS";
      sendButton.classList.toggle("repeat", isRepeat);
      const createCard = (alert) => createAlertCard(alert, state);
      guardClicks(() => renderList(list, state.alerts, createCard, (alert) => alert.notice_id));
      const { positions } = await getJson("/positions");
      ownPosition.updatePosition(positions, state.status.address);
      renderComposer();
    },
    closeView() {
      clearInterval(composerTimer);
      ownPosition.stopWatching();
    },
  };
}
