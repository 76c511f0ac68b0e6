// Segments, hazards and reference points on a map.

import { L } from "./basemap.js";
import { createElement } from "./dom.js";

export const KIND_LABELS = { segment: "Segment", hazard: "Hazard", last_seen: "Last seen", reference: "Reference" };

const COLORS = { segment: "#0b57b8", hazard: "#c1121f", last_seen: "#c1121f", reference: "#4b5967" };
const LABEL_ORDER = ["hazard", "last_seen", "segment", "reference"];
const LABELLED_SIZE_MIN_PX = 44;
const LABEL_COUNT_MAX = 80;

export const getShapeBounds = (shapes) => L.geoJSON(shapes.map((shape) => shape.geometry)).getBounds();

function createFigure(shape, pane, interactive) {
  const style = {
    pane,
    interactive,
    color: COLORS[shape.kind],
    weight: shape.isSelected ? 5 : 2.5,
    dashArray: shape.kind === "segment" && !shape.team ? "6 6" : null,
    fillOpacity: shape.kind === "hazard" ? 0.2 : shape.isSelected ? 0.12 : 0.04,
  };
  const pointToLayer = (_, latLng) => L.circleMarker(latLng, { ...style, radius: 9, weight: 5 });
  const isPoint = shape.geometry.type.endsWith("Point");
  return L.geoJSON(shape.geometry, { pane, interactive, pointToLayer, style: isPoint ? undefined : style });
}

/** Of two labels that overlap, the earlier one stays. */
function hideOverlappingLabels(elements) {
  const shownBoxes = [];
  for (const [element, box] of elements.map((item) => [item, item.getBoundingClientRect()])) {
    const overlaps = ({ left, right, top, bottom }) => left < box.right && right > box.left && top < box.bottom && bottom > box.top;
    if (shownBoxes.some(overlaps)) element.style.visibility = "hidden";
    else shownBoxes.push(box);
  }
}

export class ShapeLayer {
  #map;
  #figures = L.layerGroup();
  #labels = L.layerGroup();
  #entries = [];
  #renderedKey = null;
  #selectShape;

  /** Without `selectShape`, a tap goes through to the map. */
  constructor(map, selectShape = null) {
    [this.#map, this.#selectShape] = [map, selectShape];
    map.createPane("shapes").style.zIndex = 290;
    map.createPane("shape-labels").style.zIndex = 310;
    map.addLayer(this.#figures).addLayer(this.#labels);
    map.on("moveend", () => this.#renderLabels());
  }

  /** A shape may have `isSelected`, and a `detail` for its label. */
  renderShapes(shapes, interactive = Boolean(this.#selectShape)) {
    const key = JSON.stringify([shapes, interactive]);
    if (key === this.#renderedKey) return;
    this.#renderedKey = key;
    this.#figures.clearLayers();
    this.#entries = shapes.map((shape) => {
      const figure = createFigure(shape, "shapes", interactive).addTo(this.#figures);
      figure.on("click", () => this.#selectShape(shape.name));
      return { shape, bounds: figure.getBounds() };
    });
    this.#renderLabels();
  }

  #renderLabels() {
    const map = this.#map;
    const isLabelled = ({ shape, bounds }) => {
      const sizePx = map.project(bounds.getNorthEast()).distanceTo(map.project(bounds.getSouthWest()));
      const isProminent = shape.isSelected || ["last_seen", "hazard"].includes(shape.kind);
      const isLarge = sizePx ? sizePx > LABELLED_SIZE_MIN_PX : map.getZoom() > 13;
      return map.getBounds().intersects(bounds) && (isProminent || isLarge);
    };
    this.#labels.clearLayers();
    const getRank = ({ shape }) => (shape.isSelected ? -1 : LABEL_ORDER.indexOf(shape.kind));
    const labels = this.#entries.filter(isLabelled).slice(0, LABEL_COUNT_MAX).map(({ shape, bounds }) => {
      const isPoint = shape.geometry.type.endsWith("Point");
      const prefix = shape.kind === "segment" || shape.kind === "reference" ? "" : `${KIND_LABELS[shape.kind]}: `;
      const details = [shape.team, shape.detail].filter(Boolean).join(" · ");
      const html = createElement(
        `div.shape-label.${shape.kind}${isPoint ? ".point" : ""}`,
        {},
        createElement("b", {}, prefix + shape.name),
        details && createElement("span", {}, details),
      );
      const icon = L.divIcon({ html, className: "", iconSize: [0, 0] });
      L.marker(bounds.getCenter(), { icon, pane: "shape-labels", interactive: false, keyboard: false }).addTo(this.#labels);
      return { shape, html };
    });
    hideOverlappingLabels(labels.sort((left, right) => getRank(left) - getRank(right)).map(({ html }) => html));
  }
}
