// The area above every view. It has a limited height, so it shows the most urgent banner first and counts the rest.

import {
  createAlertActions,
  createAlertPosition,
  describeOwnAlert,
  describeUndeliveredUpdate,
  isAlertCurrent,
  isAlertRecent,
} from "./alerts.js";
import { createAnswerButtons } from "./answers.js";
import { postJson } from "./api.js";
import { guardClicks } from "./click_guard.js";
import { getReplyRoute } from "./conversations.js";
import { getCoordinateFormat } from "./coordinates.js";
import { createAge, createButton, createElement, renderList } from "./dom.js";
import { formatLabel, formatName, formatSender, formatTime, getAgeS, getNodeTimeS, isRollCall } from "./format.js";
import { listGuestEmergencies, silenceGuestEmergency } from "./guest_emergencies.js";
import { acknowledgeOverdue, listNewlyOverdue } from "./overdue.js";
import { formatPerson } from "./people.js";
import { discardUnsavedAlert, listUnsavedAlerts } from "./sos_queue.js";

const HEADING_HEIGHT_PX = 32;
const CLOSURE_BANNER_LIFETIME_S = 3600;
const UNSAVED_BANNER_DELAY_MS = 1500;

const area = document.querySelector("#banners");
const moreButton = document.querySelector("#more-banners");
let previousBanners = new Set();

/** A long text is cut, with an ellipsis and a button that `updateOverflow` shows. */
function createBannerText(text) {
  const toggleText = (button) => {
    button.textContent = button.previousSibling.classList.toggle("expanded") ? "Show less" : "Show all";
    updateOverflow();
  };
  const paragraph = createElement("p.text", {}, text);
  return createElement("div", {}, paragraph, createButton("button.link", "Show all", toggleText));
}

function createBanner(className, heading, content, ...actions) {
  const body = createElement("div", {}, createElement("h2", {}, heading), ...content);
  return createElement(`div.banner.${className}`, {}, body, ...actions);
}

function createAlarmBanner(alert) {
  const content = [createBannerText(alert.text), createAlertPosition(alert)];
  return createBanner("alarm", `SOS from ${formatPerson({ name: alert.personName, call_sign: formatName(alert) })}`, content, ...createAlertActions(alert));
}

function createGuestBanner(alert) {
  const content = [createAlertPosition({ ...alert, created_at_s: getNodeTimeS() }), createBannerText(alert.text)];
  const button = !alert.isSilenced && createButton("button", "Silence", () => silenceGuestEmergency(alert));
  return createBanner(alert.isSilenced ? "danger" : "alarm", `SOS from ${alert.call_sign}`, content, button);
}

const isAlertDelayed = ({ error, queuedAtMs }) => error || Date.now() - queuedAtMs > UNSAVED_BANNER_DELAY_MS;

function createUnsavedBanner(entry) {
  const discardAlert = () =>
    confirm("Stop trying to send this SOS? An earlier try can still arrive. If the SOS then appears, cancel it.") &&
    discardUnsavedAlert(entry);
  const reason = entry.error ?? "The node has not responded.";
  const content = [createElement("p", {}, `${reason} Keep this page open; it keeps trying.`)];
  const button = createButton("button", "Discard", discardAlert);
  return createBanner("danger", "Your SOS has not reached this node yet", content, button);
}

function createStatusBanner([tone, text]) {
  return createElement(`a.banner.${tone}`, { href: "#sos" }, createElement("h2", {}, text));
}

function createUrgentBanner(message) {
  const openMessage = async () => {
    await postJson(`/urgent/${message.message_id}/dismiss`);
    location.hash =
      "text" in message || message.is_point_of_interest ? getReplyRoute(message) : `map/${message.sender}`;
  };
  const readButton = createButton("button", "Read", openMessage);
  return createBanner(
    message.is_emergency ? "danger" : "warning",
    `${formatLabel(message)} from ${formatSender(message)}`,
    [createBannerText(isRollCall(message) ? "Are you all right? If not, send a message or an SOS." : message.text), createAge(message.created_at_s)],
    message.notice?.kind === "callout"
      ? createAnswerButtons(message, readButton)
      : readButton,
  );
}

function createOverdueBanner(people, state) {
  const heading = people.length === 1 ? `${formatPerson(people[0])} is overdue` : `${people.length} people are overdue`;
  const content =
    people.length === 1
      ? createElement("p", {}, "Silent since ", formatTime(people[0].silent_since_s))
      : createBannerText(people.map(formatPerson).join(", "));
  return createBanner("danger", heading, [content], createButton("button", "Show", () => acknowledgeOverdue(people, state)));
}

/** Return [function that creates a banner, its argument] pairs, most urgent first. */
function listBanners(state) {
  const { alerts = [], urgentMessages = [] } = state;
  // Oldest first, so that a new SOS never takes the position of the button that a person is about to press.
  const openAlerts = alerts
    .filter((alert) => !alert.is_own && alert.state === "open")
    .map((alert) => ({ ...alert, personName: state.sosNames?.[alert.address] }))
    .reverse();
  const ownAlert = alerts.find((alert) => alert.is_own && isAlertCurrent(alert));
  const closedAlert = [alerts.find((alert) => alert.is_own)].find(
    (alert) => alert?.state === "closed" && getAgeS(alert.closed_at_s) < CLOSURE_BANNER_LIFETIME_S,
  );
  const statuses = [
    ownAlert && describeOwnAlert(ownAlert, state),
    closedAlert && [
      "warning",
      `${closedAlert.closed_by} closed your SOS. Send another if you still need help.`,
    ],
    ...alerts.filter(isAlertRecent).map(describeUndeliveredUpdate),
  ].filter(Boolean);
  return [
    [createUnsavedBanner, listUnsavedAlerts().filter(isAlertDelayed)],
    [createAlarmBanner, openAlerts],
    [createGuestBanner, listGuestEmergencies(state)],
    [createUrgentBanner, urgentMessages.filter((message) => message.is_emergency)],
    [createStatusBanner, statuses.filter(([tone]) => tone === "danger")],
    [(people) => createOverdueBanner(people, state), [listNewlyOverdue(state)].filter((people) => people.length)],
    [createUrgentBanner, urgentMessages.filter((message) => !message.is_emergency)],
    [createStatusBanner, statuses.filter(([tone]) => tone !== "danger")],
  ].flatMap(([create, items]) => items.map((item) => ({ create, item, format: getCoordinateFormat() })));
}

function updateOverflow() {
  for (const text of area.querySelectorAll(".text:not(.expanded)"))
    text.nextSibling.hidden = text.scrollHeight <= text.clientHeight + 1;
  const viewport = area.getBoundingClientRect();
  const hiddenCount = [...area.querySelectorAll(".banner:not(:empty)")].filter((banner) => {
    const { top } = banner.getBoundingClientRect();
    return top + HEADING_HEIGHT_PX > viewport.bottom || top + HEADING_HEIGHT_PX < viewport.top;
  }).length;
  const isCut = area.scrollHeight > area.clientHeight + 1;
  const isExpanded = area.classList.contains("expanded");
  if (!area.clientHeight) area.classList.remove("expanded");
  moreButton.hidden = !area.clientHeight || !(isCut || isExpanded);
  moreButton.textContent = isExpanded ? "▴ Less" : `▾ ${hiddenCount ? `${hiddenCount} more` : "More"}`;
}

function updateBanners(state) {
  renderList(
    document.querySelector("#alerts"),
    listBanners(state),
    ({ create, item }) => create(item),
    ({ item }) => item.notice_id ?? item.message_id ?? item.request?.idempotency_key ?? item.call_sign,
  );
  const banners = [...area.querySelectorAll("#alerts > :is(.alarm, .danger)")];
  if (banners.some((banner) => !previousBanners.has(banner))) area.scrollTo(0, 0);
  previousBanners = new Set(banners);
  updateOverflow();
}

/** `state` may be empty or old, while the node does not respond. */
export function renderBanners(state) {
  guardClicks(() => updateBanners(state));
}

area.addEventListener("scroll", updateOverflow);
addEventListener("resize", updateOverflow);
moreButton.addEventListener("click", () => {
  area.classList.toggle("expanded");
  updateOverflow();
});
