// This device's position: the node's fix if it is fresh, and otherwise the newer of it and the browser's.
//
// A fix is used with its true age. Where no age can be sent, it must come from after the person's request.

import { requestRefresh } from "./api.js";
import { saveItem } from "./drafts.js";
import { getAgeS, getNodeTimeS } from "./format.js";
import { createTimestamp, isFromPresentBoot, measureAgeS } from "./timestamps.js";

const FRESH_FIX_AGE_MAX_S = 60;
const BROWSER_ACCURACY_MAX_M = 500;
const STORAGE_KEY = "browser-fix";
const REFUSAL_TEXT = isSecureContext
  ? "This browser may not use your position. Allow that in its settings."
  : "A phone gives its position only to the console's HTTPS address.";

let browserFix = null;

/**
 * Return the `location` and the `timestamp` of the browser's last fix, or null. It outlives a view and a reload,
 * because the browser may get no further fix. After a reboot a stored fix has no known age, since a clock may stop.
 */
export function getBrowserFix() {
  const storedFix = JSON.parse(localStorage.getItem(STORAGE_KEY));
  if (!storedFix || !isFromPresentBoot(storedFix.timestamp)) return browserFix;
  return browserFix && measureAgeS(browserFix.timestamp) < measureAgeS(storedFix.timestamp) ? browserFix : storedFix;
}

export class OwnPosition {
  nodePosition = null; // Null until `updatePosition`, and then undefined if the node has none.
  error = null; // Why the present watch can get no fix.
  #watchId = null;
  #watchedFix = null; // From the present watch.

  /** `positions` is the list that the API returns. */
  updatePosition(positions, ownAddress) {
    this.nodePosition = positions.find(({ address }) => address === ownAddress);
  }

  startWatching() {
    const saveFix = ({ coords: { latitude, longitude, altitude, accuracy }, timestamp: timeMs }) => {
      // A fix derived from the network address can be many kilometers off.
      if (accuracy > BROWSER_ACCURACY_MAX_M) return;
      this.error = null;
      browserFix = this.#watchedFix = {
        location: { lat: latitude, lon: longitude, altitude_m: altitude ?? 0, accuracy_m: accuracy },
        timestamp: createTimestamp(Math.max(0, Date.now() - timeMs) / 1000),
      };
      saveItem(STORAGE_KEY, browserFix);
      requestRefresh();
    };
    const saveError = (error) => {
      if (error.code === error.PERMISSION_DENIED) this.error = REFUSAL_TEXT;
      requestRefresh();
    };
    this.#watchId ??= navigator.geolocation?.watchPosition(saveFix, saveError, { enableHighAccuracy: true });
  }

  stopWatching() {
    if (this.#watchId) navigator.geolocation.clearWatch(this.#watchId);
    this.error = this.#watchId = this.#watchedFix = null;
  }

  /** Return the node's location if it is fresh, or null. */
  getNodeLocation() {
    const position = this.nodePosition;
    return position && getAgeS(position.fixed_at_s) < FRESH_FIX_AGE_MAX_S ? position.location : null;
  }

  /** Return the location from the present watch if it is fresh and the node's is not, or null. */
  getBrowserLocation() {
    const position = this.getBrowserPosition(this.#watchedFix);
    return position && getAgeS(position.fixed_at_s) <= FRESH_FIX_AGE_MAX_S ? position.location : null;
  }

  /** Return the browser's `location` and `fixed_at_s`, or null if the node's fix is fresh or newer. */
  getBrowserPosition(fix = getBrowserFix()) {
    if (this.getNodeLocation() || !fix) return null;
    const ageS = measureAgeS(fix.timestamp);
    if (this.nodePosition && ageS > getAgeS(this.nodePosition.fixed_at_s)) return null;
    return { location: fix.location, fixed_at_s: getNodeTimeS() - ageS };
  }
}
