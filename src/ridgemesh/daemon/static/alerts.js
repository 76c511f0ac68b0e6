// What the banners and the SOS view show of an SOS.

import { postJson } from "./api.js";
import { formatCoordinates } from "./coordinates.js";
import { createAge, createButton, createElement } from "./dom.js";
import { formatName, getAgeS } from "./format.js";

const ACKNOWLEDGED_ALERT_LIFETIME_S = 86_400;

/** An acknowledged alert stays current for a day, because its sender may never cancel it. */
export function isAlertCurrent(alert) {
  return alert.state === "open" || (alert.state === "acknowledged" && isAlertRecent(alert));
}

export function isAlertRecent(alert) {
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

export function describeOwnAlert({ acknowledgements, deliveries }) {
  if (acknowledgements.length)
    return ["success", `Your SOS was acknowledged by ${acknowledgements.map(formatName).join(", ")}`];
  const signers = deliveries.map((delivery) => delivery.proven_by).filter(Boolean);
  if (signers.length)
    return ["warning", `Your SOS reached ${signers.join(", ")}. Nobody has acknowledged it yet.`];
  if (deliveries.some(({ status }) => status === "pending"))
    return ["warning", "Sending your SOS. It has reached nobody yet."];
  return ["danger", "Your SOS failed. Send it again."];
}
