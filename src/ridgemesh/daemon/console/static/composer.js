// The form below a conversation.

import { createButton, createElement, createForm, showError } from "./dom.js";
import { Draft } from "./drafts.js";

const EXPIRY_OPTIONS_S = {
  "1 min": 60,
  "10 min": 600,
  "1 hour": 3600,
  "6 hours": 21_600,
  "24 hours": 86_400,
  "2 days": 172_800,
};
const EXPIRY_DEFAULT_S = 172_800;

function submitOnEnter(event) {
  // A touch keyboard has no other way to start a new line.
  if (event.key !== "Enter" || event.shiftKey || event.isComposing || matchMedia("(pointer: coarse)").matches)
    return;
  event.preventDefault();
  event.currentTarget.form.requestSubmit();
}

export function createComposer({ key, address, is_private: isPrivate }, handleSent) {
  const text = createElement("textarea", {
    rows: 1,
    "aria-label": "Message",
    keydown: submitOnEnter,
  });
  const expiryOptions = Object.entries(EXPIRY_OPTIONS_S).map(
    ([label, expiryS]) => new Option(`Try for ${label}`, expiryS),
  );
  const expiry = createElement("select", { "aria-label": "Expiry" }, ...expiryOptions);
  expiry.value = EXPIRY_DEFAULT_S;
  const emergency = createElement("input", { type: "checkbox" });
  const options = createElement(
    "div.toolbar.composer",
    { hidden: "" },
    expiry,
    createElement("label.line", {}, emergency, "Emergency"),
  );
  /** An option that differs from its default stays visible. */
  const showOptions = (isRequested) => {
    const isChanged = emergency.checked || Number(expiry.value) !== EXPIRY_DEFAULT_S;
    options.hidden = !isRequested && !isChanged;
  };
  const showSendingCount = (count) => {
    text.placeholder = count ? `Sending ${count}…` : "Message";
    showOptions(!options.hidden); // A returned text brings its options back.
  };
  const draft = new Draft(key, { text, expiry, emergency }, showSendingCount);
  const createBody = (values) => ({
    to: address,
    text: values.text,
    expiry_s: Number(values.expiry),
    is_emergency: values.emergency,
    is_private: isPrivate,
  });
  /** It returns before the response, so that the form accepts the next text. */
  const submitMessage = () => {
    if (!text.value.trim()) return;
    draft.submitAndClear("/outbox", createBody).then(handleSent, showError);
    note.textContent = "";
    showOptions(false);
  };
  const note = createElement("p.banner.warning", { id: "draft-note" });
  /** A text returns to the form if its request failed, got no response, or ended with its page. */
  const refreshNote = async () => {
    const results = await draft.checkReturnedEntries("/outbox");
    const savedCount = results.filter(Boolean).length;
    if (!results.length) note.textContent = "";
    else if (!savedCount) note.textContent = "The text below has not been sent. Press Send.";
    else if (savedCount < results.length) note.textContent = "Only part of the text below was sent. Send adds the rest.";
    else note.textContent = "The text below was sent after all. Send clears it, and makes no copy.";
  };
  const label = "Send a marker";
  const markerLink = createElement("a.button.add", {
    href: `#map/new_${key}`,
    "aria-label": label,
    title: label,
  });
  return {
    form: createForm(
      "form.toolbar.composer",
      submitMessage,
      markerLink,
      text,
      createElement("button.primary", {}, "Send"),
    ),
    note,
    refreshNote,
    options,
    optionsButton: createButton("button", "Options", () => showOptions(options.hidden)),
  };
}
