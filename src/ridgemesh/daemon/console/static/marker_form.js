// The form that sends a marker. Its point is typed, tapped on the map, or this device's position.

import { getJson, requestRefresh } from "./api.js";
import { formatCoordinates } from "./coordinates.js";
import { createButton, createElement, createForm } from "./dom.js";
import { Draft } from "./drafts.js";
import { MARKER_LABELS } from "./format.js";
import { createPin, MARKER_PREFIX } from "./markers.js";
import { OwnPosition } from "./own_position.js";

const POINT_HINT = "Tap the map, or type coordinates in any format.";
const NO_FIX_HINT = "Meanwhile you can tap the map or type coordinates.";

const parseCoordinates = async (text) =>
  (await getJson(`/coordinates?${new URLSearchParams({ text })}`)).location;

export class MarkerForm {
  #ownPosition = new OwnPosition();
  #isAwaitingFix = false;
  #pin = null;
  #pinKey = null;
  #hint = createElement("small", { id: "marker-hint" }, POINT_HINT);
  #kind = createElement(
    "select",
    { "aria-label": "Kind", input: requestRefresh },
    ...Object.entries(MARKER_LABELS).map(([kind, label]) => new Option(label, kind)),
  );
  #coordinates = createElement("input", {
    required: "",
    placeholder: "Coordinates",
    "aria-label": "Coordinates",
  });

  /** `conversation` has the recipient's `address`, `is_private` and `title`. */
  constructor(conversation) {
    const text = createElement("input", { placeholder: "Note", "aria-label": "Note" });
    const draft = new Draft(`marker:${conversation.key}`, {
      text,
      kind: this.#kind,
      coordinates: this.#coordinates,
    });
    const submitMarker = async () => {
      const message = await draft.submit("/markers", {
        to: conversation.address,
        is_private: conversation.is_private,
        kind: this.#kind.value,
        text: text.value,
        location: await parseCoordinates(this.#coordinates.value),
      });
      // An outsider's copy is a text, which no map shows.
      location.hash = message.marker_kind
        ? `map/${MARKER_PREFIX}${message.message_id}`
        : `messages/${conversation.key}`;
    };
    this.#coordinates.addEventListener("input", () => {
      this.#isAwaitingFix = false;
      requestRefresh();
    });
    const ownButton = createButton("button", "My position", () => {
      this.#ownPosition.stopWatching(); // A marker has no age, so no earlier fix of the browser may be used.
      this.#isAwaitingFix = true;
      requestRefresh();
    });
    const cancelButton = draft.createCancelButton("map");
    this.element = createForm(
      "form.scroll.page.stack.marker-form",
      submitMarker,
      createElement("h2", {}, `Marker to ${conversation.title}`),
      createElement("div.line", {}, this.#coordinates, ownButton),
      this.#hint,
      createElement("div.line", {}, this.#kind, text),
      createElement("div.line", {}, cancelButton, createElement("button.primary", {}, "Send")),
    );
  }

  setLocation(location) {
    this.#coordinates.value = formatCoordinates(location);
    this.#coordinates.dispatchEvent(new Event("input"));
  }

  /** Show the point as the node reads it, so that a typing error is seen before it is sent. */
  async refreshForm(map, positions, ownAddress) {
    this.#ownPosition.updatePosition(positions, ownAddress);
    if (this.#isAwaitingFix && !this.#ownPosition.getNodeLocation()) this.#ownPosition.startWatching();
    const ownLocation = this.#ownPosition.getNodeLocation() ?? this.#ownPosition.getBrowserLocation();
    if (this.#isAwaitingFix && ownLocation) this.setLocation(ownLocation);
    const [kind, text] = [this.#kind.value, this.#coordinates.value];
    if (this.#pinKey !== kind + text) {
      const location = await parseCoordinates(text).catch(() => null);
      if (!this.element.isConnected) return;
      this.#pinKey = kind + text;
      this.#pin?.remove();
      this.#pin = location && createPin(kind, location, { interactive: false, opacity: 0.75 }).addTo(map);
      if (location && !map.getBounds().contains(this.#pin.getLatLng()))
        map.panTo(this.#pin.getLatLng(), { animate: false });
    }
    const pointHint = this.#pin
      ? formatCoordinates({ lat: this.#pin.getLatLng().lat, lon: this.#pin.getLatLng().lng }, "degrees")
      : POINT_HINT;
    const waitingHint = `${this.#ownPosition.error ?? "Waiting for a position."} ${NO_FIX_HINT}`;
    this.#hint.textContent = this.#isAwaitingFix ? waitingHint : pointHint;
  }

  closeForm() {
    this.#ownPosition.stopWatching();
    this.#pin?.remove();
    this.element.remove();
  }
}
