// The clue log at a coordinator, and a searcher's own clues.

import { getJson, postJson } from "./api.js";
import { createPhoto, PHOTO_TYPES } from "./briefing.js";
import { formatCoordinates } from "./coordinates.js";
import { createButton, createChip, createElement, createLine, renderTruncatedList } from "./dom.js";
import { createFileButton, uploadFile } from "./files.js";
import { formatName, formatTime } from "./format.js";
import { MARKER_PREFIX } from "./markers.js";

const STATUSES = {
  new: ["warning", "New"],
  checking: ["info", "Checking"],
  relevant: ["success", "Relevant"],
  ruled_out: ["neutral", "Ruled out"],
};

function createClueCard(clue, ownAddress) {
  const path = `/clues/${clue.marker_id}`;
  const createStatusButton = (status) => createButton("button", STATUSES[status][1], () => postJson(path, { status }));
  const editNote = () => {
    const note = prompt(`What was done about clue ${clue.number}?`, clue.note);
    return note !== null && postJson(path, { note });
  };
  const addPhoto = async (file) => postJson(path, { upload_id: await uploadFile(file) });
  const statuses = clue.status ? Object.keys(STATUSES).filter((status) => ![clue.status, "new"].includes(status)) : [];
  return createElement(
    "div.card.stack.clue",
    {},
    createLine(createElement("h2", {}, `Clue ${clue.number ?? ""}`), clue.status && createChip(...STATUSES[clue.status])),
    createElement("p.text", {}, clue.text),
    createElement(
      "small",
      {},
      [formatName(clue), formatTime(clue.created_at_s), formatCoordinates(clue.location), clue.is_removed && "removed from the map"]
        .filter(Boolean)
        .join(" · "),
    ),
    clue.note && createElement("p.text", {}, `Action: ${clue.note}`),
    clue.photo && createPhoto(clue.photo, `${path}/fetch-photo`),
    createElement(
      "div.line.wrap",
      {},
      ...statuses.map(createStatusButton),
      clue.status && createButton("button", "Note", editNote),
      !clue.photo && (clue.status || clue.address === ownAddress) && createFileButton("Add a photo", PHOTO_TYPES, addPhoto),
      !clue.is_removed && createElement("a.button", { href: `#map/${MARKER_PREFIX}${clue.message_id}` }, "Map"),
    ),
  );
}

/** Show the clues in `list`, newest first. */
export async function refreshClues(list, state) {
  const { clues } = await getJson("/clues");
  renderTruncatedList(list, clues.reverse(), (clue) => createClueCard(clue, state.status.address), (clue) => clue.marker_id);
}

export function createClueView(state) {
  const list = createElement("div.cards", { "data-empty": "No clues. Report one with “New marker” in the Map tab." });
  return { element: createElement("div.scroll", {}, list), refreshView: () => refreshClues(list, state) };
}
