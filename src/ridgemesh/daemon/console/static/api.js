// The node's HTTP API. The token travels in a header, never in a cookie, so no other site can use it.

const REQUEST_TIMEOUT_MS = 20_000;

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
  const headers = { Authorization: `Bearer ${encodeURIComponent(localStorage.getItem("token"))}` };
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`/api/v1${path}`, { headers, signal, ...options }).catch((cause) => {
    throw new (options.method === "POST" ? UnknownOutcomeError : Error)("No connection to the node.", { cause });
  });
  if (response.status === 401) throw new AuthenticationError("The token is not valid.");
  if (!response.ok) throw new (response.status < 500 ? RefusalError : Error)((await response.json()).error);
  return response;
}

export async function getJson(path) {
  return (await sendRequest(path)).json();
}

/** The timeout restarts while a coordinator reports that it waits for a peer to save a second copy. */
export async function postJson(path, body = {}) {
  const controller = new AbortController();
  const startTimer = () => setTimeout(() => controller.abort(), REQUEST_TIMEOUT_MS);
  let abortTimer = startTimer();
  const statusTimer = setInterval(async () => {
    const status = await getJson("/status").catch(() => ({}));
    if (!status.incident_log?.unreplicated_entry_count) return;
    clearTimeout(abortTimer);
    abortTimer = startTimer();
  }, REQUEST_TIMEOUT_MS / 2);
  try {
    const response = await sendRequest(path, { method: "POST", body: JSON.stringify(body), signal: controller.signal });
    requestRefresh();
    return await response.json();
  } finally {
    clearInterval(statusTimer);
    clearTimeout(abortTimer);
  }
}

export function requestRefresh() {
  dispatchEvent(new Event("refresh"));
}
