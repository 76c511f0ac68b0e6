// Unsent form input. It survives a change of view, a reload and a closed page, and is sent at most once.

import { postJson } from "./api.js";
import { createButton } from "./dom.js";

const newestDrafts = new Map(); // By storage key. A view that is opened again has new controls.
const unconfirmedDrafts = new Map(); // By storage key: what this page has cleared and is still sending.

const getProperty = (control) => (control.type === "checkbox" ? "checked" : "value");
export const generateKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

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
 */
export class Draft {
  #storageKey;
  #controls;
  #defaults;
  #idempotencyKey;

  constructor(name, controls) {
    this.#storageKey = `draft:${name}`;
    this.#controls = controls;
    this.#defaults = this.#readValues();
    newestDrafts.set(this.#storageKey, this);
    const saved = this.#loadDraft();
    this.#idempotencyKey = saved?.idempotencyKey ?? generateKey();
    this.#writeValues({ ...this.#defaults, ...saved?.values });
    const abandoned = !unconfirmedDrafts.has(this.#storageKey) && saved?.unconfirmed;
    if (abandoned && abandoned.submittedKey !== this.#idempotencyKey) this.#prependValues(abandoned.values);
    for (const control of Object.values(controls)) control.addEventListener("input", () => this.#renewKey());
  }

  /** Post `body` with the idempotency key, and on success reset the draft. */
  submit(path, body) {
    return this.postRequest(path, { ...body, idempotency_key: this.#idempotencyKey });
  }

  /** Like `submit`, but free the controls at once for the next `text`. A failure puts this one back. */
  async submitAndClear(path, body) {
    const [values, submittedKey] = [this.#readValues(), this.#idempotencyKey];
    unconfirmedDrafts.set(this.#storageKey, { values, submittedKey });
    const request = this.submit(path, body);
    this.#writeValues(this.#defaults);
    try {
      return await request;
    } catch (error) {
      const draft = newestDrafts.get(this.#storageKey);
      if (draft.#idempotencyKey === submittedKey) draft.#writeValues(values);
      else draft.#prependValues(values);
      throw error;
    } finally {
      unconfirmedDrafts.delete(this.#storageKey);
      const saved = this.#loadDraft();
      if (saved) saveItem(this.#storageKey, { ...saved, unconfirmed: undefined });
    }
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

  #prependValues(values) {
    const edits = Object.entries(this.#readValues()).filter(([name, value]) => value !== this.#defaults[name]);
    const text = [values.text, this.#controls.text.value].filter(Boolean).join("\n");
    this.#writeValues({ ...values, ...Object.fromEntries(edits), text });
    this.#renewKey();
  }

  #renewKey() {
    this.#idempotencyKey = generateKey();
    this.#saveValues();
  }

  #loadDraft() {
    return JSON.parse(localStorage.getItem(this.#storageKey));
  }

  #saveValues() {
    saveItem(this.#storageKey, {
      values: this.#readValues(),
      idempotencyKey: this.#idempotencyKey,
      unconfirmed: unconfirmedDrafts.get(this.#storageKey),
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
