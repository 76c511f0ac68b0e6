// Starts requests one after another, so that the node saves texts in the order in which they were entered.

import { waitForDelay } from "./api.js";

const POLL_INTERVAL_MS = 500;

/** Wait until the node has saved the last of `requests`. A coordinator responds later, after a second copy. */
async function waitForRequests(requests) {
  const previous = requests.at(-1);
  if (!previous) return;
  await previous.start;
  const completion = previous.response.then(() => true);
  for (;;) if (await Promise.race([completion, waitForDelay(POLL_INTERVAL_MS).then(previous.isSaved)])) return;
}

export class RequestQueue {
  #requests = [];

  /** Return the `entry` of each request that has not ended. */
  listEntries() {
    return this.#requests.map(({ entry }) => entry);
  }

  /** Return the result of `postEntry(entry)`. If an earlier request fails before that call, throw its error. */
  async submitEntry(entry, { postEntry, isEntrySaved }) {
    const start = waitForRequests(this.#requests);
    const request = { entry, start, response: start.then(() => postEntry(entry)), isSaved: () => isEntrySaved(entry) };
    this.#requests = [...this.#requests, request];
    try {
      return await request.response;
    } finally {
      this.#requests = this.#requests.filter((other) => other !== request);
    }
  }
}
