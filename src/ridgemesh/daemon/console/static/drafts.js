// Unsent form input. It survives a change of view, a reload and a closed page, and is sent at most once.

import { postJson } from "./api.js";
import { createButton } from "./dom.js";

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
 * `controls` maps names to form controls, whose present values are the defaults; one is named `text`.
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
    const saved = JSON.parse(localStorage.getItem(this.#storageKey));
    this.#idempotencyKey = saved?.idempotencyKey ?? generateKey();
    this.#writeValues({ ...this.#defaults, ...saved?.values });
    for (const control of Object.values(controls)) control.addEventListener("input", () => this.#renewKey());
  }

  /** Post `body`, and on success reset the controls. */
  async submit(path, body) {
    const submittedText = this.#controls.text.value;
    this.#saveValues();
    const result = await postJson(path, { ...body, idempotency_key: this.#idempotencyKey });
    this.reset(submittedText);
    return result;
  }

  /** Restore the defaults, but keep what was typed in addition to `submittedText`. */
  reset(submittedText) {
    const { text } = this.#controls;
    this.#writeValues({ ...this.#defaults, text: text.value.replace(submittedText, "") });
    this.#renewKey();
    if (!text.value) localStorage.removeItem(this.#storageKey);
  }

  /** Return a button that discards the draft and goes to the URL fragment `route`. */
  createCancelButton(route) {
    return createButton("button", "Cancel", () => {
      this.reset(this.#controls.text.value);
      location.hash = route;
    });
  }

  #renewKey() {
    this.#idempotencyKey = generateKey();
    this.#saveValues();
  }

  #saveValues() {
    saveItem(this.#storageKey, { values: this.#readValues(), idempotencyKey: this.#idempotencyKey });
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
