// SOS requests that the node has not confirmed. They are retried in every view, also after a reload.

import { postJson, RefusalError, requestRefresh, waitForDelay } from "./api.js";
import { showError } from "./dom.js";
import { generateKey, saveItem } from "./drafts.js";
import { formatFixAge } from "./timestamps.js";

const STORAGE_KEY = "unsaved-sos";
const RETRY_INTERVAL_MS = 1000;
const REQUEST_LIFETIME_MS = 6 * 3600 * 1000; // As long as the node retries an SOS.

const loadEntries = () => JSON.parse(localStorage.getItem(STORAGE_KEY)) ?? [];
let entries = loadEntries();
let lastAlert = null;
let isPosting = false;

function saveEntries(newEntries) {
  entries = newEntries;
  saveItem(STORAGE_KEY, entries);
  requestRefresh();
}

/** Each entry has its `request`, and the `error` of its last attempt if that failed. */
export const listUnsavedAlerts = () => entries;

/** Return the newest alert that the node saved for this page. A refresh lists it only later. */
export const getLastAlert = () => lastAlert;

export function discardUnsavedAlert({ request }) {
  saveEntries(entries.filter((entry) => entry.request.idempotency_key !== request.idempotency_key));
}

/** Return once the node has saved or refused `request`, or its first attempt has failed. */
export function submitAlert(request, fixTimestamp) {
  saveEntries([
    ...entries,
    { request: { ...request, idempotency_key: generateKey() }, fixTimestamp, queuedAtMs: Date.now() },
  ]);
  return postEntries();
}

async function postEntry(entry) {
  try {
    if (Date.now() - entry.queuedAtMs > REQUEST_LIFETIME_MS)
      throw new RefusalError("It did not reach this node within 6 hours.");
    const fixAge = entry.fixTimestamp && formatFixAge(entry.fixTimestamp);
    lastAlert = await postJson("/sos", { ...entry.request, fix_age: fixAge });
  } catch (error) {
    entry.error = error.message;
    if (!(error instanceof RefusalError)) return requestRefresh();
    showError(new Error(`Your SOS was not sent. ${error.message}\n${entry.request.text}`));
  }
  discardUnsavedAlert(entry);
}

async function postEntries() {
  if (isPosting) return;
  isPosting = true;
  for (const entry of entries) await postEntry(entry);
  isPosting = false;
}

export async function retryUnsavedAlerts() {
  addEventListener("storage", ({ key }) => key === STORAGE_KEY && (entries = loadEntries())); // Another tab.
  for (;;) {
    await postEntries();
    await waitForDelay(RETRY_INTERVAL_MS);
  }
}
