// The alarm for an expired guest whose SOS lacks the district key. Each emergency sounds once in each browser.

import { requestRefresh } from "./api.js";
import { saveItem } from "./drafts.js";

const STORAGE_KEY = "silenced-guest-emergencies";

const listSilencedCallSigns = () => JSON.parse(localStorage.getItem(STORAGE_KEY)) ?? [];

export function listGuestEmergencies({ status }) {
  const silencedCallSigns = listSilencedCallSigns();
  return (status?.membership?.alerts ?? [])
    .filter((alert) => alert.kind === "guest_emergency")
    .map((alert) => ({ ...alert, isSilenced: silencedCallSigns.includes(alert.call_sign) }));
}

export function silenceGuestEmergency(alert) {
  saveItem(STORAGE_KEY, [...listSilencedCallSigns(), alert.call_sign]);
  requestRefresh();
}

/** A guest's next emergency then sounds again. */
export function forgetEndedGuestEmergencies(state) {
  const silenced = listGuestEmergencies(state).filter((alert) => alert.isSilenced);
  if (silenced.length < listSilencedCallSigns().length) saveItem(STORAGE_KEY, silenced.map((alert) => alert.call_sign));
}
