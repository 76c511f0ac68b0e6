// The form that draws a shape: each tap on the map adds a corner.

import { postJson } from "./api.js";
import { L } from "./basemap.js";
import { createButton, createElement, createForm, createLine } from "./dom.js";

// By label: the shape's kind, its GeoJSON type and its least number of corners.
const CHOICES = {
  "Area to search": ["segment", "Polygon", 3],
  "Route to search": ["segment", "LineString", 2],
  "Hazard area": ["hazard", "Polygon", 3],
  "Last-seen point": ["last_seen", "Point", 1],
  "Reference point": ["reference", "Point", 1],
};

export class ShapeForm {
  #corners = [];
  #layer;
  #choice;
  #hint = createElement("small");

  /** `closeForm(name)` gets the name of the saved shape, if there is one. */
  constructor(map, closeForm) {
    this.#layer = L.layerGroup().addTo(map);
    const options = Object.keys(CHOICES).map((label) => new Option(label));
    this.#choice = createElement("select", { "aria-label": "What to draw", change: () => this.#render() }, ...options);
    const name = createElement("input", { required: "", maxlength: 40, placeholder: "Name", "aria-label": "Name" });
    const saveShape = async () => {
      const [kind, type, cornerCountMin] = CHOICES[this.#choice.value];
      const points = this.#corners.map(({ lat, lng }) => [lng, lat]);
      if (points.length < cornerCountMin) throw new Error(this.#hint.textContent);
      const coordinates = { Point: points.at(-1), LineString: points, Polygon: [[...points, points[0]]] }[type];
      closeForm((await postJson("/shapes", { name: name.value, kind, geometry: { type, coordinates } })).name);
    };
    const removeCorner = () => {
      this.#corners.pop();
      this.#render();
    };
    this.element = createForm(
      "form.page.stack.marker-form",
      saveShape,
      createLine(this.#choice, name),
      this.#hint,
      createLine(
        createButton("button", "Cancel", () => closeForm()),
        createButton("button", "Undo", removeCorner),
        createElement("button.primary", {}, "Save"),
      ),
    );
    this.#render();
  }

  addCorner(latLng) {
    if (CHOICES[this.#choice.value][1] === "Point") this.#corners = [];
    this.#corners.push(latLng.wrap());
    this.#render();
  }

  removeForm() {
    this.#layer.remove();
    this.element.remove();
  }

  #render() {
    const [, type, cornerCountMin] = CHOICES[this.#choice.value];
    const corners = type === "Point" ? this.#corners.slice(-1) : this.#corners;
    const style = { color: "#d6336c", interactive: false };
    this.#layer.clearLayers();
    if (type !== "Point") this.#layer.addLayer((type === "Polygon" ? L.polygon : L.polyline)(corners, style));
    for (const corner of corners) this.#layer.addLayer(L.circleMarker(corner, { ...style, radius: 5, fillOpacity: 1 }));
    this.#hint.textContent =
      type === "Point"
        ? "Tap the map at the point."
        : `Tap the map at each corner, at least ${cornerCountMin} times. So far: ${corners.length}.`;
  }
}
