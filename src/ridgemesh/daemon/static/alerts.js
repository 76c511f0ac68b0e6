// The banners above every view, and the alarm that sounds until a person responds.

import { postJson } from "./api.js";
import { formatCoordinates, getCoordinateFormat } from "./coordinates.js";
import { createAge, createButton, createElement, renderList } from "./dom.js";
import { formatLabel, formatName, getAgeS } from "./format.js";

const ALARM_INTERVAL_MS = 2000;
const ALARM_FREQUENCIES_HZ = [880, 1175, 880];
const TONE_DURATION_S = 0.18;
const ACKNOWLEDGED_ALERT_LIFETIME_S = 86_400;

/** An acknowledged alert stays current for a day, because its sender may never cancel it. */
export function isAlertCurrent(alert) {
  return alert.state === "open" || (alert.state === "acknowledged" && isAlertRecent(alert));
}

function isAlertRecent(alert) {
  return getAgeS(alert.received_at_s ?? alert.created_at_s) < ACKNOWLEDGED_ALERT_LIFETIME_S;
}

/** Return a tone and a text while this node's cancellation or acknowledgement has no proof, or null. */
export function describeUndeliveredUpdate(alert) {
  if (!alert.is_own && alert.state === "cancelled") return null;
  const deliveries = alert.update_deliveries.filter(
    (delivery) => !delivery.proven_at_s && (alert.is_own || delivery.address === alert.address),
  );
  if (!deliveries.length) return null;
  const update = alert.is_own ? "SOS cancellation" : "acknowledgement";
  const names = deliveries.map(formatName).join(", ");
  return deliveries.some(({ status }) => status === "pending")
    ? ["warning", `Your ${update} has not reached ${names} yet.`]
    : ["danger", `Your ${update} did not reach ${names}. Resend it.`];
}

export function createAlertPosition(alert) {
  if (!alert.location) return createElement("p", {}, "No position");
  const age = createAge(alert.created_at_s - alert.fix_age_s);
  return createElement("p", {}, `${formatCoordinates(alert.location)} · fix `, age);
}

export function createAlertActions(alert) {
  const acknowledgeAlert = () => postJson(`/sos/${alert.notice_id}/acknowledge`);
  return [
    alert.state === "open" && createButton("button", "Acknowledge", acknowledgeAlert),
    alert.location && createElement("a.button", { href: `#map/${alert.address}` }, "Map"),
    createElement("a.button", { href: `#messages/${alert.address}` }, "Reply"),
  ];
}

function describeOwnAlert({ acknowledgements, deliveries }) {
  if (acknowledgements.length)
    return ["success", `Your SOS was acknowledged by ${acknowledgements.map(formatName).join(", ")}`];
  const signers = deliveries.map((delivery) => delivery.proven_by).filter(Boolean);
  if (signers.length)
    return ["warning", `Your SOS reached ${signers.join(", ")}. Nobody has acknowledged it yet.`];
  if (deliveries.some(({ status }) => status === "pending"))
    return ["warning", "Sending your SOS. It has reached nobody yet."];
  return ["danger", "Your SOS failed. Send it again."];
}

function createAlertBanner({ alert }) {
  if (alert.is_own || alert.state !== "open") {
    const [tone, text] = describeUndeliveredUpdate(alert) ?? describeOwnAlert(alert);
    return createElement(`a.banner.${tone}`, { href: "#sos" }, createElement("h2", {}, text));
  }
  const heading = createElement("h1", {}, `SOS from ${formatName(alert)}`);
  const content = createElement(
    "div",
    {},
    heading,
    createElement("p.text", {}, alert.text),
    createAlertPosition(alert),
  );
  return createElement("div.banner.alarm", {}, content, ...createAlertActions(alert));
}

function createUrgentBanner(message) {
  const heading = createElement("h2", {}, `${formatLabel(message)} from ${formatName(message)}`);
  const openMessage = async () => {
    await postJson(`/urgent/${message.message_id}/dismiss`);
    const viewName = "text" in message || message.is_point_of_interest ? "messages" : "map";
    location.hash = `${viewName}/${message.sender}`;
  };
  return createElement(
    `div.banner.${message.is_emergency ? "danger" : "warning"}`,
    {},
    createElement(
      "div",
      {},
      heading,
      createElement("p.text", {}, message.text),
      createAge(message.created_at_s),
    ),
    createButton("button", "Read", openMessage),
  );
}

let isAlarmActive = false;

export function renderAlerts({ alerts, urgentMessages, status }) {
  const openAlerts = alerts.filter((alert) => !alert.is_own && alert.state === "open");
  const ownAlert = alerts.find((alert) => alert.is_own && isAlertCurrent(alert));
  const unsettledAlerts = alerts.filter((alert) => isAlertRecent(alert) && describeUndeliveredUpdate(alert));
  const items = [...openAlerts, ownAlert, ...unsettledAlerts]
    .filter(Boolean)
    .map((alert) => ({ alert, format: getCoordinateFormat() }));
  renderList(document.querySelector("#alerts"), [...items, ...urgentMessages], (item) =>
    item.alert ? createAlertBanner(item) : createUrgentBanner(item),
  );
  isAlarmActive = openAlerts.length + urgentMessages.length + status.messages.unreadable_emergencies.length > 0;
  return openAlerts.length;
}

/** Browsers block sound until the first gesture, so a button asks for one until then. */
export function startAlarm() {
  const button = document.querySelector("#enable-sound");
  let audio = null;
  button.hidden = false;
  addEventListener("click", async () => {
    audio ??= new AudioContext();
    audio.onstatechange = () => (button.hidden = audio.state === "running");
    await audio.resume();
    audio.onstatechange();
  });
  setInterval(() => {
    if (!isAlarmActive || audio?.state !== "running") return;
    const oscillator = new OscillatorNode(audio, { type: "triangle" });
    ALARM_FREQUENCIES_HZ.forEach((frequencyHz, index) =>
      oscillator.frequency.setValueAtTime(frequencyHz, audio.currentTime + index * TONE_DURATION_S),
    );
    oscillator.connect(audio.destination);
    oscillator.start();
    oscillator.stop(audio.currentTime + ALARM_FREQUENCIES_HZ.length * TONE_DURATION_S);
    navigator.vibrate?.(500);
  }, ALARM_INTERVAL_MS);
}
