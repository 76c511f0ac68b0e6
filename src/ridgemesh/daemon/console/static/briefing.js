// The pinned briefing, and how a photo is shown or fetched.

import { getJson, postJson } from "./api.js";
import { createButton, createElement, createForm, createLine, renderList } from "./dom.js";
import { Draft } from "./drafts.js";
import { createFileButton, uploadFile } from "./files.js";
import { formatTime } from "./format.js";

export const PHOTO_TYPES = "image/jpeg,image/png,image/webp";

/** `fetchPath` requests the photo over the radio. */
export function createPhoto(photo, fetchPath) {
  if (photo.webp) return createElement("img.photo", { src: `data:image/webp;base64,${photo.webp}`, alt: "Photo" });
  const progress = photo.part_count ? `${photo.received_part_count} of ${photo.part_count} parts are here.` : "";
  return createElement(
    "div.line.wrap",
    {},
    createButton("button", photo.is_requested ? "Ask again" : "Fetch the photo", () => postJson(fetchPath)),
    createElement("small", {}, photo.is_requested ? `Asked for the photo. ${progress}` : "It takes some minutes by radio."),
  );
}

export function createBriefingCard({ number, text, changed_at_s: changedAtS, photo }) {
  return createElement(
    "div.card.stack",
    { id: "briefing" },
    createLine(createElement("h2", {}, text ? `Briefing ${number}` : "No briefing"), text && createElement("small", {}, formatTime(changedAtS))),
    createElement("p.text", {}, text),
    photo && createPhoto(photo, "/briefing/fetch-photo"),
  );
}

export function createBriefingView() {
  let photoFile = null;
  const text = createElement("textarea", {
    rows: 7,
    required: "",
    "aria-label": "Briefing",
    placeholder: "Who is missing, clothing and footwear, last seen, hazards, radio channel",
  });
  const draft = new Draft("briefing", { text });
  const photoName = createElement("small");
  const selectPhoto = async (file) => {
    [photoFile, photoName.textContent] = [file, file?.name ?? ""];
  };
  const saveBriefing = async () => {
    await draft.postRequest("/briefing", { text: text.value, upload_id: photoFile && (await uploadFile(photoFile)) });
    await selectPhoto(null);
  };
  const createActions = (current) =>
    createElement(
      "div.line.wrap",
      {},
      createButton("button", "Edit this text", () => {
        text.value = current.text;
        text.dispatchEvent(new Event("input"));
        text.focus();
      }),
      current.photo && createButton("button", "Remove the photo", () => postJson("/briefing", { text: current.text, has_photo: false })),
      createButton("button", "Withdraw", () => confirm("Withdraw the briefing from every radio?") && postJson("/briefing", { text: "" })),
    );
  const form = createForm(
    "form.stack",
    saveBriefing,
    text,
    createElement(
      "div.line.wrap",
      {},
      createFileButton("Choose a photo", PHOTO_TYPES, selectPhoto),
      photoName,
      createElement("button.primary", {}, "Send to everyone"),
    ),
  );
  const [card, actions] = [createElement("div"), createElement("div")];
  return {
    element: createElement("div.scroll", {}, createElement("div.page.stack", {}, card, actions, form)),
    async refreshView() {
      const briefing = await getJson("/briefing");
      renderList(card, [briefing], createBriefingCard);
      renderList(actions, briefing.text ? [briefing] : [], createActions);
    },
  };
}
