// The alarm for deployed people who have fallen silent. Each silence sounds once in each browser.

import { requestRefresh } from "./api.js";
import { saveItem } from "./drafts.js";

const STORAGE_KEY = "acknowledged-silences";

const getSilenceId = (person) => `${person.address}:${Math.round(person.silent_since_s / 60)}`;

export function listNewlyOverdue({ overduePeople = [] }) {
  const acknowledgedIds = new Set(JSON.parse(localStorage.getItem(STORAGE_KEY)));
  return overduePeople.filter((person) => !acknowledgedIds.has(getSilenceId(person)));
}

/** `people` are those that the banner showed. */
export function acknowledgeOverdue(people, state) {
  const unseen = listNewlyOverdue(state).filter(({ address }) => !people.some((person) => person.address === address));
  saveItem(STORAGE_KEY, state.overduePeople.filter((person) => !unseen.includes(person)).map(getSilenceId));
  location.hash = "search/people";
  requestRefresh();
}
