// Failed messages that need a person's attention, and which of them this browser has already listed.

import { getJson } from "./api.js";
import { isUnresolvedFailure } from "./delivery.js";

const STORAGE_KEY = "listed-failures";
const COUNT_STORAGE_KEY = "listed-failure-count";

/** `totalCount` includes the failures that the first `pageCount` pages omit. */
export async function fetchFailures(pageCount = 1) {
  const response = await getJson(`/undelivered/failed?page_count=${pageCount}`);
  const messages = response.messages.filter(isUnresolvedFailure);
  return { messages, totalCount: messages.length + response.omitted_count };
}

/** The copies of one call-out or SOS count once. A new failure that the list omits shows in `totalCount`. */
export function countNewFailures({ messages, totalCount }) {
  const listedIds = new Set(JSON.parse(localStorage.getItem(STORAGE_KEY)));
  const newFailures = messages.filter((message) => !listedIds.has(message.message_id));
  const newCount = new Set(newFailures.map((message) => message.notice?.notice_id ?? message.message_id)).size;
  return newCount || Math.max(totalCount - Number(localStorage.getItem(COUNT_STORAGE_KEY) ?? totalCount), 0);
}

export function markFailuresListed({ messages, totalCount }) {
  localStorage.setItem(STORAGE_KEY, JSON.stringify(messages.map((message) => message.message_id)));
  localStorage.setItem(COUNT_STORAGE_KEY, totalCount);
}
