// The log of voice traffic, and the printable forms.

import { createThrottledFetch } from "./api.js";
import { createButton, createElement, createForm, createLine, renderTruncatedList } from "./dom.js";
import { Draft } from "./drafts.js";
import { downloadFile } from "./files.js";
import { formatTime } from "./format.js";

const FORM_LABELS = {
  204: "ICS 204 Assignments",
  211: "ICS 211 Check-in",
  214: "ICS 214 Activities",
  309: "ICS 309 Communications",
  clues: "Clue log",
};

const fetchLines = createThrottledFetch("/voice-log");
const parseTimeS = (input) => (input.value ? Math.floor(new Date(input.value).getTime() / 1000) : null);

function createLineRow(line) {
  const parties = [line.sender, line.recipient].filter(Boolean).join(" → ");
  return createElement(
    "div.row",
    {},
    createLine(createElement("strong", {}, parties), createElement("small", {}, `${formatTime(line.time_s)} · ${line.logged_by}`)),
    createElement("p.text", {}, line.text),
  );
}

export function createVoiceLogView() {
  const createInput = (label, attributes) => createElement("input", { placeholder: label, "aria-label": label, ...attributes });
  const [sender, recipient] = [createInput("From", { required: "" }), createInput("To", { value: "command" })];
  const text = createInput("What was said", { required: "", maxlength: 500 });
  const time = createElement("input", { type: "datetime-local" });
  const draft = new Draft("voice", { text, sender, recipient, time });
  const logLine = async () => {
    await draft.submit("/voice-log", { sender: sender.value, recipient: recipient.value, text: text.value, time_s: parseTimeS(time) });
    sender.focus();
  };
  const form = createForm(
    "form.stack",
    logLine,
    createElement("div.fields", {}, sender, recipient),
    text,
    createElement("div.fields", {}, createElement("label.stack", {}, createElement("small", {}, "Time, if it was earlier"), time), createElement("button.primary", {}, "Log it")),
  );
  const list = createElement("div", { id: "voice-log", "data-empty": "No voice traffic is logged." });
  return {
    element: createElement("div.scroll", {}, createElement("div.page.stack", {}, form, list)),
    refreshView: async () => renderTruncatedList(list, (await fetchLines()).lines, createLineRow, (line) => line.time_s),
  };
}

export function createFormView() {
  const [start, end] = [0, 1].map(() => createElement("input", { type: "datetime-local" }));
  const createDownloadButton = ([name, label]) =>
    createButton("button", label, () => {
      const limits = Object.entries({ since_s: parseTimeS(start), until_s: parseTimeS(end) }).filter(([, timeS]) => timeS);
      return downloadFile(`/forms/${name}?${new URLSearchParams(limits)}`, `${label}.html`);
    });
  const page = createElement(
    "div.page.stack",
    {},
    createElement("p", {}, "Each form is a page to print, for the open incident or else the last one. Leave the times empty for all of it."),
    createElement(
      "div.fields",
      {},
      createElement("label.stack", {}, "Operational period from", start),
      createElement("label.stack", {}, "to", end),
    ),
    ...Object.entries(FORM_LABELS).map(createDownloadButton),
  );
  return { element: createElement("div.scroll", {}, page), refreshView() {} };
}
