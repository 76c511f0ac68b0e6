// The map's background: tiles from the node's file or from a URL, or else a graticule.

import "./leaflet/leaflet.js";
import { getJson, sendRequest } from "./api.js";
import { createElement } from "./dom.js";

export const { L } = globalThis;
export const ZOOM_MAX = 18;

const GRATICULE_STEPS = [0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 30];
const GRATICULE_SPACING_MIN_PX = 90;

// An <img> request cannot carry the token, so these tiles are fetched and shown as blobs.
const FileTileLayer = L.GridLayer.extend({
  createTile({ x, y, z }, done) {
    const image = createElement("img", { alt: "" });
    const loadTile = async () => {
      const response = await sendRequest(`/tiles/${z}/${x}/${y}?version=${this.options.version}`);
      image.src = URL.createObjectURL(await response.blob());
      await image.decode().finally(() => URL.revokeObjectURL(image.src));
    };
    loadTile().then(
      () => done(null, image),
      (error) => done(error, image),
    );
    return image;
  },
});

/** Draw labelled parallels and meridians beneath the tiles, where they show wherever a tile is missing. */
export function addGraticule(map) {
  const pane = "graticule";
  map.createPane(pane).style.zIndex = 100;
  const layer = L.layerGroup().addTo(map);
  map.on("moveend", () => {
    layer.clearLayers();
    const bounds = map.getBounds();
    const [south, west, north, east] = [
      bounds.getSouth(),
      bounds.getWest(),
      bounds.getNorth(),
      bounds.getEast(),
    ];
    const stepMin = ((east - west) * GRATICULE_SPACING_MIN_PX) / map.getSize().x;
    const step = GRATICULE_STEPS.find((candidate) => candidate >= stepMin) ?? 60;
    const addLines = (first, last, getEndpoints, iconAnchor) => {
      for (let index = Math.ceil(first / step); index * step < last; index++) {
        const endpoints = getEndpoints(index * step);
        const html = `${Number((index * step).toFixed(4))}°`;
        const icon = L.divIcon({ className: "graticule-label", html, iconSize: null, iconAnchor });
        layer.addLayer(
          L.polyline(endpoints, { pane, color: "#8795a3", weight: 1, opacity: 0.45, interactive: false }),
        );
        layer.addLayer(L.marker(endpoints[0], { pane, icon, interactive: false, keyboard: false }));
      }
    };
    addLines(
      south,
      north,
      (lat) => [
        [lat, east],
        [lat, west],
      ],
      [66, 0],
    );
    addLines(
      west,
      east,
      (lon) => [
        [north, lon],
        [south, lon],
      ],
      [0, 0],
    );
  });
}

/** Return a map with its background and scale, but no view yet. It follows the size of `container`. */
export function createBaseMap(container, showTileError) {
  // One canvas draws thousands of dots quickly.
  const options = { renderer: L.canvas(), minZoom: 1, maxZoom: ZOOM_MAX, zoomAnimation: false, fadeAnimation: false };
  const map = L.map(container, options);
  map.attributionControl.setPrefix("Leaflet");
  addGraticule(map);
  L.control.scale().addTo(map);
  addTiles(map).catch((error) => showTileError(`No map tiles: ${error.message}`));
  const observer = new ResizeObserver(() => map.invalidateSize());
  observer.observe(container);
  return map.on("unload", () => observer.disconnect());
}

/** Add the configured tiles. The file's tiles cover those of the URL. */
export async function addTiles(map) {
  const { url, file, attribution } = await getJson("/tiles");
  if (url) L.tileLayer(url, { maxZoom: ZOOM_MAX }).addTo(map);
  if (file)
    new FileTileLayer({
      version: file.version,
      minZoom: file.zoom_min - 2,
      minNativeZoom: file.zoom_min,
      maxNativeZoom: file.zoom_max,
    }).addTo(map);
  map.attributionControl.addAttribution(createElement("span", {}, attribution).innerHTML); // Leaflet parses it as HTML.
}
