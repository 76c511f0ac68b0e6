// Unsent form input. It survives a change of view, a reload and a closed page, and is sent at most once.
//
// A request has the text and the options that the form showed when Send was pressed. The texts of one form
// reach the node in that order. A text that returns to the form changes nothing that is being typed.

import { getJson, postJson, RefusalError } from "./api.js";
import { createButton } from "./dom.js";
import { RequestQueue } from "./request_queue.js";

const newestDrafts = new Map(); // By storage key. A view that is opened again has new controls.
const requestQueues = new Map(); // By storage key: what this page has cleared and is still sending.
let lastSequenceNumber = 0;

const getProperty = (control) => (control.type === "checkbox" ? "checked" : "value");
const listUnconfirmedEntries = (saved) => [saved?.unconfirmed ?? []].flat(); // 0.3.0 stored one entry.
const omitEntries = (entries, omittedEntries) =>
  entries.filter((entry) => !omittedEntries.some((other) => other.submittedKey === entry.submittedKey));
export const generateKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** Return whether the node has saved the text of `entry`. */
async function isTextSaved(path, { values, submittedKey }) {
  const { messages } = await getJson(`${path}?${new URLSearchParams({ idempotency_key: submittedKey })}`);
  return messages[0]?.text === values.text;
}

export function saveItem(storageKey, value) {
  try {
    localStorage.setItem(storageKey, JSON.stringify(value));
  } catch {
    // Full browser storage must not prevent sending.
  }
}

/**
 * `controls` maps names to form controls, whose present values are the defaults.
 * The idempotency key is stored with the values and replaced at each edit, so only a retry reuses it.
 * An entry is the `values`, the `submittedKey` and, once submitted, the `sequenceNumber` of one text.
 * `showSendingCount` gets the number of unconfirmed ones.
 */
export class Draft {
  #storageKey;
  #controls;
  #defaults;
  #idempotencyKey;
  #queue;
  #showSendingCount;
  #returnedEntries = []; // Unconfirmed texts that are in the `text` control again, unedited.

  constructor(name, controls, showSendingCount = () => {}) {
    this.#storageKey = `draft:${name}`;
    this.#controls = controls;
    this.#defaults = this.#readValues();
    newestDrafts.set(this.#storageKey, this);
    const saved = this.#loadDraft();
    this.#idempotencyKey = saved?.idempotencyKey ?? generateKey();
    this.#writeValues({ ...this.#defaults, ...saved?.values });
    this.#returnedEntries = saved?.returnedEntries ?? [];
    this.#queue = requestQueues.get(this.#storageKey) ?? new RequestQueue();
    requestQueues.set(this.#storageKey, this.#queue);
    this.#showSendingCount = () => showSendingCount(this.#queue.listEntries().length);
    const activeEntries = [{ submittedKey: this.#idempotencyKey }, ...this.#listOwnEntries()];
    for (const entry of omitEntries(listUnconfirmedEntries(saved), activeEntries)) this.#restoreEntry(entry);
    this.#showSendingCount();
    for (const control of Object.values(controls))
      control.addEventListener("input", () => this.#handleEdit(control));
  }

  /** Return whether the node has saved each text that has returned to the form. */
  checkReturnedEntries(path) {
    return Promise.all(this.#returnedEntries.map((entry) => isTextSaved(path, entry)));
  }

  /** Post `body` with the idempotency key, and on success reset the draft. */
  submit(path, body) {
    return this.postRequest(path, { ...body, idempotency_key: this.#idempotencyKey });
  }

  /** Post `createBody(values)`, and free the controls at once for the next `text`. A failure puts this one back. */
  submitAndClear(path, createBody) {
    const isEntrySaved = (entry) => isTextSaved(path, entry).catch(() => false);
    const postEntry = async (entry) => {
      try {
        await postJson(path, { ...createBody(entry.values), idempotency_key: entry.submittedKey });
      } catch (error) {
        // The node refuses the key if it saved this text earlier, with the options of that time.
        if (!(error instanceof RefusalError && (await isEntrySaved(entry)))) throw error;
      }
    };
    const entries = this.#applyOptions(this.#splitText());
    const requests = entries.map((entry) => this.#submitEntry(entry, { postEntry, isEntrySaved }));
    const replacedEntries = this.#returnedEntries;
    this.#returnedEntries = [];
    this.#writeValues(this.#defaults);
    this.#renewKey(replacedEntries);
    this.#showSendingCount();
    return Promise.all(requests);
  }

  /** Post `body`. On success reset the draft, unless it was edited meanwhile, in any view or tab. */
  async postRequest(path, body) {
    const submittedKey = this.#idempotencyKey;
    this.#saveValues();
    const result = await postJson(path, body);
    const draft = newestDrafts.get(this.#storageKey);
    if (draft.#idempotencyKey === submittedKey) draft.reset();
    return result;
  }

  /** Restore the defaults. A stored draft with another key belongs to another tab, and stays. */
  reset() {
    if (this.#loadDraft()?.idempotencyKey === this.#idempotencyKey) localStorage.removeItem(this.#storageKey);
    this.#idempotencyKey = generateKey();
    this.#writeValues(this.#defaults);
  }

  /** Return a button that discards the draft and goes to the URL fragment `route`. */
  createCancelButton(route) {
    return createButton("button", "Cancel", () => {
      this.reset();
      location.hash = route;
    });
  }

  async #submitEntry(entry, callbacks) {
    try {
      await this.#queue.submitEntry(entry, callbacks);
      const saved = this.#loadDraft();
      const unconfirmed = omitEntries(listUnconfirmedEntries(saved), [entry]);
      if (saved) saveItem(this.#storageKey, { ...saved, unconfirmed });
    } catch (error) {
      newestDrafts.get(this.#storageKey).#restoreEntry(entry);
      throw error;
    } finally {
      newestDrafts.get(this.#storageKey).#showSendingCount();
    }
  }

  /**
   * Return `entries` with the options that the form shows. An option that no entry has yet was chosen for
   * these texts, which therefore get new keys. Otherwise a returned text keeps its key, so it is saved only once.
   */
  #applyOptions(entries) {
    const values = this.#readValues();
    const optionNames = Object.keys(values).filter((name) => name !== "text");
    const hasNewOption = optionNames.some((name) => entries.every((entry) => entry.values[name] !== values[name]));
    return entries.map((entry, index) => ({
      values: { ...values, text: entry.values.text },
      sequenceNumber: (lastSequenceNumber = Math.max(Date.now(), lastSequenceNumber + 1)),
      submittedKey: hasNewOption ? `${this.#idempotencyKey}:${index}` : entry.submittedKey,
    }));
  }

  /** Return the `text` control as entries: the returned ones that it has as whole lines, and new ones for the rest. */
  #splitText() {
    const [values, entries] = [this.#readValues(), []];
    const addText = (text) => {
      const submittedKey = this.#idempotencyKey + (entries.length ? `:${entries.length}` : "");
      if (text.trim()) entries.push({ values: { ...values, text }, submittedKey });
    };
    let remainder = `\n${values.text}\n`;
    for (const entry of this.#returnedEntries) {
      const index = remainder.indexOf(`\n${entry.values.text}\n`);
      if (index < 0) continue;
      addText(remainder.slice(1, index));
      entries.push(entry);
      remainder = remainder.slice(index + 1 + entry.values.text.length);
    }
    addText(remainder.slice(1, -1));
    return entries;
  }

  /** Put `entry` back, below the earlier texts that have returned and above what was typed since. */
  #restoreEntry(entry) {
    const entries = this.#splitText();
    const previous = this.#returnedEntries.findLast((other) => !(other.sequenceNumber > entry.sequenceNumber));
    entries.splice(entries.indexOf(previous) + 1, 0, entry);
    this.#returnedEntries.splice(this.#returnedEntries.indexOf(previous) + 1, 0, entry);
    const edits = Object.entries(this.#readValues()).filter(([name, value]) => value !== this.#defaults[name]);
    const texts = entries.map(({ values }) => values.text);
    if (this.#returnedEntries.includes(entries.at(-1))) texts.push(""); // The next key starts a new text.
    const [control, text] = [this.#controls.text, texts.join("\n")];
    const selection = [control.selectionStart, control.selectionEnd].map(
      (index) => text.length - Math.min(control.value.length - index, texts.at(-1).length),
    );
    this.#writeValues({ ...entry.values, ...Object.fromEntries(edits), text });
    control.setSelectionRange(...selection);
    this.#renewKey();
  }

  /** A returned text becomes a new message if it or an option is edited. */
  #handleEdit(control) {
    const entries = control === this.#controls.text ? this.#splitText() : [];
    const editedEntries = omitEntries(this.#returnedEntries, entries);
    this.#returnedEntries = omitEntries(this.#returnedEntries, editedEntries);
    this.#renewKey(editedEntries);
  }

  #renewKey(removedEntries) {
    this.#idempotencyKey = generateKey();
    this.#saveValues(removedEntries);
  }

  #listOwnEntries() {
    return [...this.#queue.listEntries(), ...this.#returnedEntries];
  }

  #loadDraft() {
    return JSON.parse(localStorage.getItem(this.#storageKey));
  }

  /** All tabs share `unconfirmed`, so an entry leaves it only if it is confirmed or in `removedEntries`. */
  #saveValues(removedEntries = []) {
    const ownEntries = this.#listOwnEntries();
    const otherEntries = omitEntries(listUnconfirmedEntries(this.#loadDraft()), [...ownEntries, ...removedEntries]);
    saveItem(this.#storageKey, {
      values: this.#readValues(),
      idempotencyKey: this.#idempotencyKey,
      unconfirmed: [...otherEntries, ...ownEntries],
      returnedEntries: this.#returnedEntries,
    });
  }

  #readValues() {
    const entries = Object.entries(this.#controls);
    return Object.fromEntries(entries.map(([name, control]) => [name, control[getProperty(control)]]));
  }

  #writeValues(values) {
    for (const [name, control] of Object.entries(this.#controls))
      control[getProperty(control)] = values[name];
  }
}
