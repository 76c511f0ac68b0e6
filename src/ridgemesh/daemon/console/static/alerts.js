// What the banners and the SOS view show of an SOS.

import { postJson } from "./api.js";
import { getConversationKey } from "./conversations.js";
import { formatCoordinates } from "./coordinates.js";
import { createAge, createButton, createElement } from "./dom.js";
import { formatName, getAgeS } from "./format.js";

const ACKNOWLEDGED_ALERT_LIFETIME_S = 86_400;
const UNKNOWN_FIX_AGE_S = 2 ** 24 - 1;

/** An acknowledged alert stays current for a day, because its sender may never cancel it. */
export function isAlertCurrent(alert) {
  return alert.state === "open" || (alert.state === "acknowledged" && isAlertRecent(alert));
}

export const hasAlertEnded = ({ state }) => state === "cancelled" || state === "closed";

export function isAlertRecent(alert) {
  return getAgeS(alert.received_at_s ?? alert.created_at_s) < ACKNOWLEDGED_ALERT_LIFETIME_S;
}

/** Return a tone and a text while the cancellation or the acknowledgement has no proof, or null. */
export function describeUndeliveredUpdate(alert) {
  if (!alert.is_own && hasAlertEnded(alert)) return null;
  const deliveries = alert.update_deliveries.filter(
    (delivery) => !delivery.proven_at_s && (alert.is_own || delivery.address === alert.address),
  );
  if (!deliveries.length) return null;
  const update = alert.is_own ? "Your SOS cancellation" : "The SOS acknowledgement";
  const names = deliveries.map(formatName).join(", ");
  return deliveries.some(({ status }) => status === "pending")
    ? ["warning", `${update} has not reached ${names} yet.`]
    : ["danger", `${update} did not reach ${names}. Resend it.`];
}

export function createAlertPosition(alert) {
  if (!alert.location) return createElement("p", {}, "No position");
  const sentAtS = Math.min(alert.created_at_s, alert.received_at_s ?? Infinity); // Its clock may be fast.
  const age = alert.fix_age_s === UNKNOWN_FIX_AGE_S ? "of unknown age" : createAge(sentAtS - alert.fix_age_s);
  return createElement("p", {}, `${formatCoordinates(alert.location)} · fix `, age);
}

export function createAlertActions(alert) {
  const acknowledgeAlert = () => postJson(`/sos/${alert.notice_id}/acknowledge`);
  return [
    alert.state === "open" && createButton("button", "Acknowledge", acknowledgeAlert),
    alert.location && createElement("a.button", { href: `#map/${alert.address}` }, "Map"),
    createElement("a.button", { href: `#messages/${getConversationKey(alert)}` }, "Reply"),
  ];
}

/** A teammate's acknowledgement or proof does not mean that a coordinator has the SOS. */
export function describeOwnAlert({ acknowledgements, deliveries }, { status, command }) {
  if (status.membership?.is_revoked) return ["danger", "This device is revoked, so your SOS reaches nobody."];
  if (status.membership?.admission?.text) return ["danger", status.membership.admission.text];
  const isCommandMissing = deliveries.some(
    (delivery) => delivery.address === command?.address && !delivery.proven_at_s,
  );
  const carrier = deliveries.find((delivery) => delivery.pending_reason === "carried")?.held_by;
  const carrierNote = carrier ? ` It is carried by ${carrier}.` : "";
  const note = isCommandMissing ? ` It has not reached command yet.${carrierNote}` : "";
  if (acknowledgements.length) {
    const text = `Your SOS was acknowledged by ${acknowledgements.map(formatName).join(", ")}.`;
    return [isCommandMissing ? "warning" : "success", text + note];
  }
  const signers = deliveries.map((delivery) => delivery.proven_by).filter(Boolean);
  if (signers.length)
    return ["warning", `Your SOS reached ${signers.join(", ")}. Nobody has acknowledged it yet.${note}`];
  if (deliveries.some(({ status }) => status === "pending"))
    return ["warning", `Sending your SOS. It has reached nobody yet.${carrierNote}`];
  return ["danger", "Your SOS failed. Send it again."];
}
