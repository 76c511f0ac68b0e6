// The SOS view: the send button, and the sent and received alerts.

import { createAlertActions, createAlertPosition, describeUndeliveredUpdate, isAlertCurrent } from "./alerts.js";
import { getJson, postJson, requestRefresh } from "./api.js";
import { formatCoordinates } from "./coordinates.js";
import { createDeliveryRow } from "./delivery.js";
import { createAge, createButton, createChip, createElement, createLine, renderList } from "./dom.js";
import { Draft } from "./drafts.js";
import { formatName, formatTime, getAgeS, getNodeTimeS } from "./format.js";
import { getLastAlert, listUnsavedAlerts, submitAlert } from "./sos_queue.js";

const FRESH_FIX_AGE_MAX_S = 60;
const REPEAT_INTERVAL_MIN_S = 60;
const BROWSER_ACCURACY_MAX_M = 500;
const DEFAULT_HINT = "One tap alerts the coordinators on duty.";
const STATE_CHIPS = {
  open: ["danger", "Not acknowledged"],
  acknowledged: ["success", "Acknowledged"],
  cancelled: ["neutral", "Cancelled"],
};

function createStateChip(alert) {
  const [tone] = describeUndeliveredUpdate(alert) ?? [];
  if (!tone) return createChip(...STATE_CHIPS[alert.state]);
  return createChip(tone, alert.is_own ? "Cancellation not delivered" : "Sender not told yet");
}

function createUpdateDeliveries({ is_own: isOwn, update_deliveries: deliveries }) {
  const heading = createElement("small", {}, isOwn ? "Your cancellation" : "Your acknowledgement");
  return deliveries.length && createElement("div.update", {}, heading, ...deliveries.map(createDeliveryRow));
}

function createAlertCard(alert) {
  const cancelAlert = () =>
    confirm("Tell the recipients that you no longer need help?") &&
    postJson(`/sos/${alert.notice_id}/cancel`);
  const history = [
    `Sent ${formatTime(alert.created_at_s)}`,
    ...alert.acknowledgements.map(
      (record) => `acknowledged by ${formatName(record)} ${formatTime(record.acknowledged_at_s)}`,
    ),
    alert.cancelled_at_s && `cancelled ${formatTime(alert.cancelled_at_s)}`,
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
    alert.is_own
      ? createElement("div", {}, ...alert.deliveries.map(createDeliveryRow))
      : createElement("div.line.wrap", {}, ...createAlertActions(alert)),
    createUpdateDeliveries(alert),
    alert.is_own && alert.state !== "cancelled" && createButton("button", "Cancel SOS", cancelAlert),
  );
}

export function createView(selection, state) {
  let nodePosition = null;
  let browserFix = null;
  let watchId = null;
  const isNodePositionFresh = () => nodePosition && getAgeS(nodePosition.fixed_at_s) < FRESH_FIX_AGE_MAX_S;

  /** Return the browser's location if it is fresh and the node's is not. An SOS never waits for a fix. */
  function getBrowserLocation() {
    if (
      isNodePositionFresh() ||
      !browserFix ||
      Date.now() - browserFix.timestamp > FRESH_FIX_AGE_MAX_S * 1000
    )
      return null;
    const { latitude, longitude, altitude, accuracy } = browserFix.coords;
    return { lat: latitude, lon: longitude, altitude_m: altitude ?? 0, accuracy_m: accuracy };
  }

  function watchBrowserPosition() {
    const saveFix = (fix) => {
      // A fix derived from the network address can be many kilometers off.
      if (fix.coords.accuracy <= BROWSER_ACCURACY_MAX_M) browserFix = fix;
      requestRefresh();
    };
    watchId ??= navigator.geolocation?.watchPosition(saveFix, null, { enableHighAccuracy: true });
  }

  function describePosition() {
    const browserLocation = getBrowserLocation();
    if (browserLocation) return [`Position: ${formatCoordinates(browserLocation)}, from this browser`];
    if (!nodePosition) return ["No position is known. Describe where you are."];
    return [`Position: ${formatCoordinates(nodePosition.location)}, `, createAge(nodePosition.fixed_at_s)];
  }

  function isRepeatedTap() {
    const lastAlert = getLastAlert(); // `state.alerts` has it only after the next refresh.
    const alert =
      state.alerts.find(({ is_own: isOwn, notice_id: id }) => isOwn && (!lastAlert || id === lastAlert.notice_id)) ??
      lastAlert;
    const isRecent = alert && Math.abs(getAgeS(alert.created_at_s)) < REPEAT_INTERVAL_MIN_S;
    return listUnsavedAlerts().length > 0 || (isRecent && alert.state !== "cancelled");
  }

  async function sendAlert() {
    if (isRepeatedTap() && !text.value.trim()) {
      hint.textContent = "Your SOS is already active. To send another now, add a text.";
      return;
    }
    const location = getBrowserLocation();
    const submission = submitAlert({ text: text.value, location, fix_time_s: location && getNodeTimeS() });
    draft.reset(text.value);
    hint.textContent = DEFAULT_HINT;
    await submission;
  }

  const label = "What happened? (optional)";
  const text = createElement("input", { placeholder: label, "aria-label": label });
  const draft = new Draft("sos", { text });
  const hint = createElement("p", {}, DEFAULT_HINT);
  const position = createElement("small", { id: "sos-position" });
  const list = createElement("div.stack");
  const sendButton = createButton("button.sos-button", "Send SOS", sendAlert);
  const composer = createElement(
    "div.card.stack",
    {},
    sendButton,
    text,
    createElement("div", {}, hint, position),
  );
  return {
    elements: [createElement("section.scroll", {}, createElement("div.page.stack", {}, composer, list))],
    async refreshView() {
      const isRepeat = state.alerts.some((alert) => alert.is_own && isAlertCurrent(alert));
      sendButton.textContent = isRepeat ? "Send another SOS" : "Send SOS";
      sendButton.classList.toggle("repeat", isRepeat);
      renderList(list, state.alerts, createAlertCard);
      nodePosition = (await getJson("/positions")).positions.find(
        ({ address }) => address === state.status.address,
      );
      if (list.isConnected && state.status.role === "handheld" && !isNodePositionFresh())
        watchBrowserPosition();
      position.replaceChildren(...describePosition());
    },
    closeView: () => watchId && navigator.geolocation.clearWatch(watchId),
  };
}
