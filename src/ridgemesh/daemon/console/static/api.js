// The node's HTTP API. The token travels in a header, never in a cookie, so no other site can use it.

const API_PREFIX = "/api/v1";
const REQUEST_TIMEOUT_MS = 20_000;
const CONFIRMATION_INTERVAL_MS = 500;
const FAST_RESPONSE_MS = 30;
const REUSE_FACTOR = 200;
const REUSE_MS_MAX = 20_000;

let changeCount = 0;

export class AuthenticationError extends Error {}

/** The node refused a request, and would refuse it again. */
export class RefusalError extends Error {}

/** A request that changes something got no response, so the node may have executed it or may still do so. */
export class UnknownOutcomeError extends Error {}

export function saveToken(token) {
  localStorage.setItem("token", token.trim());
}

export function waitForDelay(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

export async function sendRequest(path, options = {}) {
  const token = encodeURIComponent(localStorage.getItem("token"));
  const headers = { Authorization: `Bearer ${token}`, Prefer: "respond-async" };
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(API_PREFIX + path, { headers, signal, ...options }).catch((cause) => {
    throw new (options.method === "POST" ? UnknownOutcomeError : Error)("No connection to the node.", { cause });
  });
  if (response.status === 401) throw new AuthenticationError("The token is not valid.");
  if (!response.ok) throw new (response.status < 500 ? RefusalError : Error)((await response.json()).error);
  return response;
}

export async function getJson(path) {
  return (await sendRequest(path)).json();
}

/** Wait until a peer has saved a second copy. A poll that fails leaves the result unknown. */
async function waitForConfirmation(path) {
  try {
    do await waitForDelay(CONFIRMATION_INTERVAL_MS);
    while ((await getJson(path)).is_pending);
  } catch (cause) {
    throw new UnknownOutcomeError("No confirmation from the node.", { cause });
  }
}

/** A request must not hold a connection while it waits for a second copy, since a browser opens only six. */
export async function postJson(path, body = {}) {
  const response = await sendRequest(path, { method: "POST", body: JSON.stringify(body) }).finally(() => changeCount++);
  requestRefresh();
  const result = await response.json();
  if (response.status === 202) await waitForConfirmation(response.headers.get("Location").replace(API_PREFIX, ""));
  return result;
}

/** Refresh the page at once, after a person's action or an emergency. */
export function requestRefresh() {
  dispatchEvent(new Event("refresh"));
}

/** Refresh the page as soon as that leaves the node mostly idle. */
export function requestRoutineRefresh() {
  dispatchEvent(new Event("routine-refresh"));
}

/**
 * Return a function that fetches `path`, or returns the last response if that was slow and is recent.
 * A response from before a change by this page, or from another view, is never reused.
 */
export function createThrottledFetch(path) {
  let last = null;
  return async () => {
    const [startMs, key] = [performance.now(), `${changeCount}${location.hash}`];
    if (last?.key === key && startMs < last.expiresAtMs) return last.response;
    const response = await getJson(path);
    const lifetimeMs = Math.min((performance.now() - startMs - FAST_RESPONSE_MS) * REUSE_FACTOR, REUSE_MS_MAX);
    last = { key, response, expiresAtMs: startMs + lifetimeMs };
    return response;
  };
}
