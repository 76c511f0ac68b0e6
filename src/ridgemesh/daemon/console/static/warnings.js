// Banners for faults of the node or the district that a person has to resolve.

import { getSuspensionWarning } from "./alarm.js";
import { requestRefresh } from "./api.js";
import { createButton, createElement, renderList } from "./dom.js";
import { createNetworkWarning } from "./network.js";
import { getPositionWarning } from "./phone.js";

const CERTIFICATE_WARNING_S = 60 * 86_400;

const getOutageOccurrence = (daemon) => `alone:${daemon.process_id}`;

/** A closed page cannot see the end of an outage, so that dismissal lasts only as long as its tab. */
const getStorage = (occurrence) => (occurrence?.startsWith("alone:") ? sessionStorage : localStorage);

/** A warning with an `occurrence` can be dismissed until that value changes. */
function listWarnings({ custody, membership, messages, radio, uplink, daemon, incident_log: log }) {
  const logState = daemon.is_hub_connected && log?.state; // Otherwise the header says "No hub".
  return [
    membership?.is_revoked && {
      text: "This device was revoked. Nobody receives its messages or its SOS. Ask for a new device.",
    },
    ...(custody?.unconfirmed_emergencies ?? []).map((name) => ({
      text:
        `You carry an emergency message from ${name}. Command has not received it yet. ` +
        (radio.has_uplink || custody.through ? "It is being sent." : "Move toward coverage, or report it by voice."),
    })),
    !membership?.is_revoked && membership?.admission?.text && { text: membership.admission.text },
    createNetworkWarning(),
    ...messages.warnings.map((text) => ({ text })),
    ...(membership?.alerts ?? []).filter(({ kind }) => kind !== "guest_emergency").map(({ text }) => ({ text })),
    logState === "catching_up" && {
      text: "Catching up with the other coordinators. Positions, messages and SOS states may be out of date.",
      tone: "warning",
    },
    logState === "alone" && {
      text: "No other coordinator answers. You have their messages only as far as the gateways have stored them.",
      occurrence: getOutageOccurrence(daemon),
    },
    messages.database_recoveries && {
      text:
        "This node's message database was damaged and has been rebuilt. Earlier messages may be missing." +
        (messages.lost_outbox_messages
          ? ` Sent messages that were lost: ${messages.lost_outbox_messages}. Check "Not delivered".`
          : ""),
      occurrence: `recovery:${messages.database_recoveries}`,
    },
    radio?.other_version_frames && {
      text: "A radio of this district runs another release and cannot exchange messages with this one. Upgrade the older one.",
      occurrence: `version:${daemon.process_id}`,
    },
    uplink?.other_version_packets && {
      text: "A gateway or coordinator of this district runs another release and cannot exchange messages with this one. Upgrade all nodes together.",
      occurrence: `uplink-version:${daemon.process_id}`,
    },
    getSuspensionWarning(),
    getPositionWarning(),
    daemon.https?.expires_at_s < daemon.utc_s + CERTIFICATE_WARNING_S && {
      text: "This device's HTTPS certificate expires soon. Renew it with “ridgemesh district certify”.",
      occurrence: `certificate:${daemon.process_id}`,
    },
    messages.refused_outsider_messages && {
      text: "Messages from outsiders were refused to save disk space. Members' messages have a reserve.",
      occurrence: `quota:${daemon.process_id}`,
    },
  ].filter((warning) => warning && !getStorage(warning.occurrence).getItem(`dismissed:${warning.occurrence}`));
}

function createWarningBanner({ text, occurrence, tone = occurrence ? "warning" : "danger" }) {
  const dismissWarning = () => {
    getStorage(occurrence).setItem(`dismissed:${occurrence}`, "true");
    requestRefresh();
  };
  return createElement(
    `div.banner.${tone}`,
    {},
    createElement("div", {}, text),
    occurrence && createButton("button", "Dismiss", dismissWarning),
  );
}

export function renderWarnings(status) {
  if (status.incident_log?.state === "current")
    sessionStorage.removeItem(`dismissed:${getOutageOccurrence(status.daemon)}`);
  const container = document.querySelector("#warnings");
  renderList(container, listWarnings(status), createWarningBanner, (warning) => warning.occurrence);
}
