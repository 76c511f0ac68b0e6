// The dots and labels of positions. Dots that would cover each other are drawn as one, with a count.

import { L } from "./basemap.js";
import { createAge, createElement } from "./dom.js";

const LABEL_COUNT_MAX = 60;
const LABEL_SIZE_PX = { x: 170, y: 26 };
const DOT_DIAMETER_PX = 16;
const CELL_ROW_COUNT_MAX = 4096;
const TOUCH_RADIUS_PX = 24;
const TONE_COLORS = {
  danger: "#c1121f",
  info: "#0b57b8",
  success: "#1a8a43",
  warning: "#d98a00",
  neutral: "#6b7886",
};

export const getLatLng = ({ location }) => L.latLng(location.lat, location.lon);

/** Group the visible `positions`. Each cluster is drawn at, and named after, its first position. */
function createClusters(map, positions) {
  const bounds = map.getBounds();
  const clusters = [];
  const cells = new Map(); // Each has the clusters in it and in the eight cells around it.
  const getCellKey = ({ x, y }, column = 0, row = 0) =>
    (Math.floor(x / DOT_DIAMETER_PX) + column) * CELL_ROW_COUNT_MAX + Math.floor(y / DOT_DIAMETER_PX) + row;
  for (const position of positions) {
    const latLng = getLatLng(position);
    if (!bounds.contains(latLng)) continue;
    const point = map.latLngToContainerPoint(latLng);
    const cluster = cells.get(getCellKey(point))?.find((other) => other.point.distanceTo(point) < DOT_DIAMETER_PX);
    if (cluster) {
      cluster.covered.push(position);
      continue;
    }
    clusters.push({ position, latLng, point, covered: [] });
    for (const key of [-1, 0, 1].flatMap((column) => [-1, 0, 1].map((row) => getCellKey(point, column, row))))
      cells.set(key, [...(cells.get(key) ?? []), clusters.at(-1)]);
  }
  return clusters;
}

function createDot({ position, latLng, covered }) {
  return L.circleMarker(latLng, {
    color: covered.length ? "#111b26" : "#fff",
    weight: covered.length ? 4 : 2,
    fillColor: TONE_COLORS[position.tone],
    fillOpacity: 1,
    radius: position.isSelected || position.hasSos ? 12 : DOT_DIAMETER_PX / 2,
  });
}

export class DotLayer {
  #map;
  #layer;
  #positions = [];
  #clusters = [];

  constructor(map) {
    this.#map = map;
    this.#layer = L.layerGroup().addTo(map);
    map.on("moveend", () => this.renderPositions(this.#positions));
  }

  /** Earlier `positions` take precedence for a dot and for a label. */
  renderPositions(positions) {
    this.#positions = positions;
    this.#clusters = createClusters(this.#map, positions);
    this.#layer.clearLayers();
    for (const cluster of [...this.#clusters].reverse()) this.#layer.addLayer(createDot(cluster));
    const labelledPoints = [];
    for (const cluster of this.#clusters) {
      const overlapsLabel = ({ x, y }) =>
        Math.abs(x - cluster.point.x) < LABEL_SIZE_PX.x && Math.abs(y - cluster.point.y) < LABEL_SIZE_PX.y;
      if (labelledPoints.length === LABEL_COUNT_MAX || labelledPoints.some(overlapsLabel)) continue;
      labelledPoints.push(cluster.point);
      this.#layer.addLayer(this.#createLabel(cluster));
    }
  }

  #createLabel({ position, latLng, covered }) {
    const sosNote = covered.some(({ hasSos }) => hasSos) ? ", with SOS" : "";
    const content = createElement(
      "span",
      {},
      `${position.name} · `,
      createAge(position.fixed_at_s),
      covered.length && ` · +${covered.length} more${sosNote}`,
    );
    // Labels lie beneath the dots, so that they hide none.
    return L.tooltip(latLng, {
      content,
      pane: "labels",
      permanent: true,
      direction: "right",
      offset: [10, 0],
    });
  }

  selectNearestCluster(point) {
    const getDistance = (cluster) => cluster.point.distanceTo(point);
    const [nearest] = this.#clusters
      .filter((cluster) => getDistance(cluster) <= TOUCH_RADIUS_PX)
      .sort((left, right) => getDistance(left) - getDistance(right));
    if (!nearest) return;
    if (nearest.position.isSelected) this.#map.setView(nearest.latLng, this.#map.getZoom() + 2);
    else location.hash = `map/${nearest.position.address}`;
  }
}
