// Failed messages that need a person's attention, and which of them this browser has already listed.

import { getJson } from "./api.js";
import { isUnresolvedFailure } from "./delivery.js";

const STORAGE_KEY = "listed-failures";

export async function fetchFailures() {
  return (await getJson("/undelivered/failed")).messages.filter(isUnresolvedFailure);
}

/** The copies of one call-out or SOS count once. */
export function countNewFailures(failures) {
  const listedIds = new Set(JSON.parse(localStorage.getItem(STORAGE_KEY)));
  const newFailures = failures.filter((message) => !listedIds.has(message.message_id));
  return new Set(newFailures.map((message) => message.notice?.notice_id ?? message.message_id)).size;
}

export function markFailuresListed(failures) {
  localStorage.setItem(STORAGE_KEY, JSON.stringify(failures.map((message) => message.message_id)));
}
