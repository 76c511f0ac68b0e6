// The delivery state of an outbox message, in words that need no manual.

import { postJson } from "./api.js";
import { createButton, createChip, createElement, createLine } from "./dom.js";
import { formatName, formatTime } from "./format.js";

const PENDING_REASONS = {
  queued: "Waiting behind other messages",
  no_radio: "The radio is not connected; will keep trying",
  standby: "Another coordinator is sending it",
  no_route: "No route yet; will keep trying",
  awaiting_key: "Looking up the recipient's key",
  stamp_cost_exceeded: "The recipient's app demands more proof of work than this node supports",
  transmitting: "Transmitting",
  awaiting_proof: "Sent; waiting for confirmation",
  proof_deferred: "Broadcast; confirmations are spread over several minutes",
  retry_backoff: "No answer yet; will try again",
  refused: "The gateway is full; will try again",
  storage_failed: "This node cannot write to its disk",
};

const CUSTODY_TEXTS = {
  forwarded: (name) => `Passed on by ${name}; waiting for confirmation`,
  carried: (name) => `Carried by ${name}; it has not arrived yet`,
  at_gateway: () => "Waiting at a gateway until the recipient is heard",
};

function describePending({ pending_reason: reason, held_by: holder }) {
  return CUSTODY_TEXTS[reason]?.(holder) ?? PENDING_REASONS[reason] ?? reason;
}

/** `delivery` is an outbox message, or an entry of a notice's `deliveries`. */
function describeDelivery(delivery) {
  const provenAtS = delivery.proven_at_s ?? delivery.proof?.proven_at_s;
  const signer = delivery.proven_by ?? delivery.proof?.call_sign;
  switch (delivery.status) {
    case "pending":
      return ["warning", "Pending", describePending(delivery)];
    case "delivered":
      return ["success", "Delivered", signer && signer !== delivery.call_sign && `to ${signer}`];
    case "received":
      return ["info", "Received", "Reached an outside app, which may not have saved it"];
    default:
      if (provenAtS) return ["neutral", "Failed", `Confirmed late, at ${formatTime(provenAtS)}`];
      return ["danger", "Failed", delivery.is_resent ? "Sent again" : "No confirmation in time"];
  }
}

export function createDeliveryState(delivery) {
  const [tone, label, explanation] = describeDelivery(delivery);
  return [createChip(tone, label), explanation && createElement("small", {}, explanation)];
}

export function isUnresolvedFailure(delivery) {
  const isLocationReport = delivery.is_point_of_interest === false;
  const isSettled = delivery.is_resent || delivery.proof || delivery.proven_at_s;
  return delivery.status === "failed" && !isSettled && !isLocationReport;
}

/** Return a Resend button, or null if `delivery` cannot or need not be resent. */
export function createResendButton(delivery) {
  if (!isUnresolvedFailure(delivery) || delivery.is_point_of_interest) return null;
  return createButton("button", "Resend", () => postJson(`/outbox/${delivery.message_id}/resend`));
}

export function createDeliveryRow(delivery) {
  const [chip, explanation] = createDeliveryState(delivery);
  const name = createElement("strong", {}, formatName(delivery));
  return createElement("div.row", {}, createLine(name, chip, createResendButton(delivery)), explanation);
}
