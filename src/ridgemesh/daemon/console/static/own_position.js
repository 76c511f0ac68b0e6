// This device's position: the node's fix if it is fresh, and otherwise a fresh one from the browser.

import { requestRefresh } from "./api.js";
import { getAgeS } from "./format.js";

const FRESH_FIX_AGE_MAX_S = 60;
const BROWSER_ACCURACY_MAX_M = 500;

export class OwnPosition {
  nodePosition = null;
  #browserFix = null;
  #watchId = null;

  /** `positions` is the list that the API returns. The browser is asked only if `shouldWatch`. */
  updatePosition(positions, ownAddress, shouldWatch) {
    this.nodePosition = positions.find(({ address }) => address === ownAddress);
    if (!shouldWatch || this.getNodeLocation()) return;
    const saveFix = (fix) => {
      // A fix derived from the network address can be many kilometers off.
      if (fix.coords.accuracy <= BROWSER_ACCURACY_MAX_M) this.#browserFix = fix;
      requestRefresh();
    };
    this.#watchId ??= navigator.geolocation?.watchPosition(saveFix, null, { enableHighAccuracy: true });
  }

  stopWatching() {
    if (this.#watchId) navigator.geolocation.clearWatch(this.#watchId);
  }

  /** Return the node's location if it is fresh, or null. */
  getNodeLocation() {
    const position = this.nodePosition;
    return position && getAgeS(position.fixed_at_s) < FRESH_FIX_AGE_MAX_S ? position.location : null;
  }

  /** Return the browser's location if it is fresh and the node's is not, or null. */
  getBrowserLocation() {
    const fix = this.#browserFix;
    if (this.getNodeLocation() || !fix || Date.now() - fix.timestamp > FRESH_FIX_AGE_MAX_S * 1000)
      return null;
    const { latitude, longitude, altitude, accuracy } = fix.coords;
    return { lat: latitude, lon: longitude, altitude_m: altitude ?? 0, accuracy_m: accuracy };
  }
}
