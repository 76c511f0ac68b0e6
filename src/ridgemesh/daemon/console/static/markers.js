// Clues, hazards and waypoints on the map and in its list.

import { L } from "./basemap.js";
import { formatCoordinates } from "./coordinates.js";
import { getLatLng } from "./dots.js";
import { createAge, createChip, createElement, createLine } from "./dom.js";
import { formatName, MARKER_LABELS } from "./format.js";

export const MARKER_PREFIX = "marker_";

const SYMBOLS = { clue: "?", hazard: "!", waypoint: "W" };
const STATUS_CHIPS = { pending: ["warning", "Pending"], failed: ["danger", "Failed"] };

/** The pin stands above its point, so that it hides no dot there. */
export function createPin(kind, location, options) {
  const html = createElement(`div.pin.${kind}`, {}, createElement("b", {}, SYMBOLS[kind]));
  const icon = L.divIcon({ html, className: "", iconSize: [32, 32], iconAnchor: [16, 40] });
  return L.marker(getLatLng({ location }), { icon, ...options });
}

export class MarkerLayer {
  #layer;
  #renderedKey = null;

  constructor(map) {
    this.#layer = L.layerGroup().addTo(map);
  }

  /** Pins that are not `interactive` let a tap through to the map. */
  renderMarkers(markers, interactive) {
    const key = JSON.stringify([markers.map((marker) => [marker.key, marker.isSelected]), interactive]);
    if (key === this.#renderedKey) return;
    this.#renderedKey = key;
    this.#layer.clearLayers();
    for (const { kind, location: point, text, key: selection, isSelected } of markers) {
      const title = [MARKER_LABELS[kind], text].filter(Boolean).join(": ");
      const pin = createPin(kind, point, { title, interactive, zIndexOffset: isSelected ? 1000 : 0 });
      pin.on("click", () => (location.hash = `map/${selection}`)).addTo(this.#layer);
      const label = createElement("p.preview", {}, title);
      if (isSelected) pin.bindTooltip(label, { permanent: true, direction: "top", offset: [0, -42] });
    }
  }
}

export function createMarkerRowContent(marker) {
  const statusChip = STATUS_CHIPS[marker.status];
  return [
    createLine(
      createElement("strong", {}, `${MARKER_LABELS[marker.kind]} from ${formatName(marker)}`),
      statusChip && createChip(...statusChip),
      createElement("small", {}, createAge(marker.created_at_s)),
    ),
    createElement("p.text", {}, marker.text),
    createElement(
      "small",
      {},
      [formatCoordinates(marker.location, marker.format), marker.range].filter(Boolean).join(" · "),
    ),
  ];
}
