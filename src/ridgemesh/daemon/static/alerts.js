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
export function isAlertCurrent({ state, created_at_s: createdAtS }) {
  return (
    state === "open" || (state === "acknowledged" && getAgeS(createdAtS) < ACKNOWLEDGED_ALERT_LIFETIME_S)
  );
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
  const provenCount = deliveries.filter((delivery) => delivery.proven_at_s).length;
  if (provenCount)
    return [
      "warning",
      `Your SOS reached ${provenCount} of ${deliveries.length}. Nobody has acknowledged it yet.`,
    ];
  if (deliveries.some(({ status }) => status === "pending"))
    return ["warning", "Sending your SOS. It has reached nobody yet."];
  return ["danger", "Your SOS failed. Send it again."];
}

function createAlertBanner({ alert }) {
  if (alert.is_own) {
    const [tone, text] = describeOwnAlert(alert);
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
    location.hash = `${"text" in message ? "messages" : "map"}/${message.sender}`;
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

export function renderAlerts({ alerts, urgentMessages }) {
  const openAlerts = alerts.filter((alert) => !alert.is_own && alert.state === "open");
  const ownAlert = alerts.find((alert) => alert.is_own && isAlertCurrent(alert));
  const items = [...openAlerts, ownAlert]
    .filter(Boolean)
    .map((alert) => ({ alert, format: getCoordinateFormat() }));
  renderList(document.querySelector("#alerts"), [...items, ...urgentMessages], (item) =>
    item.alert ? createAlertBanner(item) : createUrgentBanner(item),
  );
  isAlarmActive = openAlerts.length + urgentMessages.length > 0;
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
