// Unsent form input. It survives a change of view, a reload and a closed page, and is sent at most once.

import { postJson } from "./api.js";

const getProperty = (control) => (control.type === "checkbox" ? "checked" : "value");
const generateKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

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
    const { text } = this.#controls;
    const submittedText = text.value;
    this.#saveValues();
    const result = await postJson(path, { ...body, idempotency_key: this.#idempotencyKey });
    // Keep what was typed during the request.
    this.#writeValues({ ...this.#defaults, text: text.value.replace(submittedText, "") });
    this.#renewKey();
    if (!text.value) localStorage.removeItem(this.#storageKey);
    return result;
  }

  #renewKey() {
    this.#idempotencyKey = generateKey();
    this.#saveValues();
  }

  #saveValues() {
    const saved = { values: this.#readValues(), idempotencyKey: this.#idempotencyKey };
    try {
      localStorage.setItem(this.#storageKey, JSON.stringify(saved));
    } catch {
      // Full browser storage must not prevent sending.
    }
  }

  #readValues() {
    const entries = Object.entries(this.#controls);
    return Object.fromEntries(entries.map(([name, control]) => [name, control[getProperty(control)]]));
  }

  #writeValues(values) {
    for (const [name, control] of Object.entries(this.#controls)) control[getProperty(control)] = values[name];
  }
}
