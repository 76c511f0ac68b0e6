// The node's event stream, which all tabs of a console share.
//
// A browser opens at most six connections to a host, so a stream for each tab would block all other requests.
// The tab with the newest claim holds the stream and notifies the others. Plain HTTP pages have no Web Locks.

import { requestRefresh, sendRequest, waitForDelay } from "./api.js";

const STREAM_TIMEOUT_MS = 40_000; // The node sends a keepalive every 15 s.
const RECONNECT_DELAY_MS = 2_000;

const channel = new BroadcastChannel("events");
let newestClaim = 0;
let controller = null;
let takeoverTimer = null;

function restartTakeoverTimer() {
  clearTimeout(takeoverTimer);
  takeoverTimer = setTimeout(claimStream, STREAM_TIMEOUT_MS);
}

/** Read the stream, reconnecting until this or another tab makes a newer claim. */
async function claimStream() {
  controller?.abort();
  controller = new AbortController();
  const { signal } = controller;
  const claim = (newestClaim = Math.max(Date.now(), newestClaim + 1) + Math.random());
  const notifyTabs = () => {
    channel.postMessage({ claim });
    restartTakeoverTimer();
  };
  notifyTabs();
  while (!signal.aborted) {
    try {
      const reader = (await sendRequest("/events", { signal })).body.getReader();
      for (let isDone = false; !isDone; requestRefresh()) {
        isDone = (await reader.read()).done;
        notifyTabs();
      }
    } catch {
      // Polling continues without the stream and reports a lost connection.
    }
    await waitForDelay(RECONNECT_DELAY_MS);
  }
}

function releaseStream() {
  if (controller.signal.aborted) return;
  controller.abort();
  channel.postMessage({ isReleased: true });
}

function receiveNotification({ data: { claim, isReleased } }) {
  if (isReleased) return claimStream();
  if (claim >= newestClaim) {
    newestClaim = claim;
    controller.abort();
  }
  if (controller.signal.aborted) restartTakeoverTimer();
  return requestRefresh();
}

/** Request a refresh whenever the event stream delivers data. */
export function watchEvents() {
  channel.onmessage = receiveNotification;
  addEventListener("pagehide", releaseStream);
  document.addEventListener("freeze", releaseStream); // A frozen tab could not yield to a newer claim.
  document.addEventListener("resume", claimStream);
  claimStream();
}
