// The node's event stream, which all tabs of a console share.
//
// A browser opens at most six connections to a host, so a stream for each tab would block all other requests.
// The tab with the newest claim holds the stream and notifies the others. Plain HTTP pages have no Web Locks.

import { requestRefresh, requestRoutineRefresh, sendRequest, waitForDelay } from "./api.js";

const STREAM_TIMEOUT_MS = 40_000; // The node sends a keepalive every 15 s.
const RECONNECT_DELAY_MS = 2_000;

// Position reports are most events, and the next poll is soon enough for them.
const REFRESH_REQUESTS = { emergency: requestRefresh, routine: requestRoutineRefresh, position: () => {} };

const channel = new BroadcastChannel("events");
let newestClaim = 0;
let controller = null;
let takeoverTimer = null;

function restartTakeoverTimer() {
  clearTimeout(takeoverTimer);
  takeoverTimer = setTimeout(claimStream, STREAM_TIMEOUT_MS);
}

/** `items` are events and comments of the stream. */
function getUrgency(items) {
  const messages = items.map((item) => (item.startsWith("data:") ? JSON.parse(item.slice(5)).message : {}));
  if (messages.some((message) => message?.is_emergency)) return "emergency";
  return messages.every((message) => message?.is_point_of_interest === false) ? "position" : "routine";
}

/** Read the stream, reconnecting until this or another tab makes a newer claim. */
async function claimStream() {
  controller?.abort();
  controller = new AbortController();
  const { signal } = controller;
  const claim = (newestClaim = Math.max(Date.now(), newestClaim + 1) + Math.random());
  const notifyTabs = (urgency = "routine") => {
    channel.postMessage({ claim, urgency });
    restartTakeoverTimer();
  };
  notifyTabs();
  while (!signal.aborted) {
    try {
      const reader = (await sendRequest("/events", { signal })).body.pipeThrough(new TextDecoderStream()).getReader();
      for (let isDone = false, remainder = ""; !isDone; ) {
        const { done, value = "\n\n" } = await reader.read();
        const items = (remainder + value).split("\n\n");
        [isDone, remainder] = [done, items.pop()];
        const urgency = getUrgency(items);
        notifyTabs(urgency);
        REFRESH_REQUESTS[urgency]();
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

function receiveNotification({ data: { claim, isReleased, urgency } }) {
  if (isReleased) return claimStream();
  if (claim >= newestClaim) {
    newestClaim = claim;
    controller.abort();
  }
  if (controller.signal.aborted) restartTakeoverTimer();
  return REFRESH_REQUESTS[urgency]();
}

/** Request a refresh when the event stream delivers data. */
export function watchEvents() {
  channel.onmessage = receiveNotification;
  addEventListener("pagehide", releaseStream);
  document.addEventListener("freeze", releaseStream); // A frozen tab could not yield to a newer claim.
  document.addEventListener("resume", claimStream);
  claimStream();
}
