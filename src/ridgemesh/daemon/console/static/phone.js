// A phone as its handheld's GPS receiver. The person turns that on once, and it then works in every view.

import { postJson, requestRefresh } from "./api.js";
import { saveItem } from "./drafts.js";
import { getBrowserFix, OwnPosition } from "./own_position.js";
import { formatFixAge } from "./timestamps.js";

const STORAGE_KEY = "shares-position";
const UPLOAD_INTERVAL_MS = 5000;

const ownPosition = new OwnPosition();
let isAvailable = false;

const isEnabled = () => isAvailable && JSON.parse(localStorage.getItem(STORAGE_KEY));

export function renderPositionButton({ role, daemon }) {
  isAvailable = isSecureContext && role === "handheld" && Boolean(daemon.https);
  const button = document.querySelector("#share-position");
  button.hidden = !isAvailable;
  button.ariaPressed = String(Boolean(isEnabled()));
  button.textContent = isEnabled() ? "Phone GPS on" : "Use phone GPS";
  if (isEnabled()) ownPosition.startWatching();
  else ownPosition.stopWatching();
}

export const getPositionWarning = () => isEnabled() && ownPosition.error && { text: ownPosition.error };

export function startPositionUploads() {
  document.querySelector("#share-position").addEventListener("click", () => {
    saveItem(STORAGE_KEY, !isEnabled());
    requestRefresh();
  });
  let uploadedFix = null;
  setInterval(async () => {
    const fix = isEnabled() && getBrowserFix();
    if (!fix || fix.timestamp.uptimeS === uploadedFix?.timestamp.uptimeS) return;
    const request = { location: fix.location, fix_age: formatFixAge(fix.timestamp) };
    // After a failure the next interval repeats the request, and the header shows the lost connection.
    uploadedFix = await postJson("/position", request).then(
      () => fix,
      () => null,
    );
  }, UPLOAD_INTERVAL_MS);
}
