// The Map view: each member's newest position with its age, and the selected member's track.

import { isAlertCurrent } from "./alerts.js";
import { getJson, requestRefresh } from "./api.js";
import { addGraticule, addTiles, L, ZOOM_MAX } from "./basemap.js";
import {
  computeBearing,
  COORDINATE_FORMATS,
  formatCoordinates,
  getCoordinateFormat,
  saveCoordinateFormat,
} from "./coordinates.js";
import {
  createAge,
  createButton,
  createChip,
  createElement,
  createLine,
  createSearchInput,
  renderTruncatedList,
} from "./dom.js";
import { compareNames, formatName, getAgeS, matchesQuery } from "./format.js";

const FRESH_AGE_MAX_S = 600;
const STALE_AGE_MIN_S = 3600;
const TRACK_DURATION_S = 86_400;
const TRACK_POINT_COUNT_MAX = 2000;
const LABEL_COUNT_MAX = 60;
const LABEL_SIZE_PX = { x: 170, y: 26 };
const FIT_OPTIONS = { paddingTopLeft: [70, 40], paddingBottomRight: [150, 40], maxZoom: 15, animate: false };
const TONE_COLORS = {
  danger: "#c1121f",
  info: "#0b57b8",
  success: "#1a8a43",
  warning: "#d98a00",
  neutral: "#6b7886",
};

const getLatLng = ({ location }) => L.latLng(location.lat, location.lon);

function getTone(position) {
  if (position.hasSos) return "danger";
  if (position.isOwn) return "info";
  const ageS = getAgeS(position.fixed_at_s);
  if (ageS < FRESH_AGE_MAX_S) return "success";
  return ageS < STALE_AGE_MIN_S ? "warning" : "neutral";
}

function formatRange(from, to) {
  const distanceKm = getLatLng(from).distanceTo(getLatLng(to)) / 1000;
  return `${distanceKm.toFixed(distanceKm < 10 ? 2 : 0)} km at ${computeBearing(from.location, to.location)}° true`;
}

/** Add the fields that markers and rows show. The selected member is first, then members with an SOS. */
function annotatePositions(positions, state, selectedAddress) {
  const sosAddresses = new Set(state.alerts.filter(isAlertCurrent).map((alert) => alert.address));
  const ownPosition = positions.find(({ address }) => address === state.status.address);
  const format = getCoordinateFormat();
  const annotatePosition = (position) => {
    const [isOwn, hasSos] = [position === ownPosition, sosAddresses.has(position.address)];
    const name = `${hasSos ? "SOS · " : ""}${formatName(position)}${isOwn ? " (you)" : ""}`;
    const range = ownPosition && !isOwn ? formatRange(ownPosition, position) : null;
    const annotated = {
      ...position,
      name,
      range,
      format,
      isOwn,
      hasSos,
      isSelected: position.address === selectedAddress,
    };
    return { ...annotated, tone: getTone(annotated) };
  };
  return positions
    .map(annotatePosition)
    .sort(
      (left, right) =>
        right.isSelected - left.isSelected ||
        right.hasSos - left.hasSos ||
        compareNames(left.name, right.name),
    );
}

function createPositionRow(position) {
  const { altitude_m: altitudeM, accuracy_m: accuracyM } = position.location;
  const details = [
    altitudeM && `Altitude ${Math.round(altitudeM)} m`,
    accuracyM && `±${Math.round(accuracyM)} m`,
    position.range,
  ];
  return createElement(
    "a.row",
    { href: position.isSelected ? "#map" : `#map/${position.address}`, "aria-current": position.isSelected },
    createLine(
      createElement("strong", {}, position.name),
      createChip(position.tone, createAge(position.fixed_at_s)),
    ),
    createElement("p", {}, formatCoordinates(position.location, position.format)),
    createElement("small", {}, details.filter(Boolean).join(" · ")),
  );
}

class MapView {
  #state;
  #selectedAddress;
  #shouldFitBounds = true;
  #positions = [];
  #map = null;
  #markers = new Map();
  #labels = L.layerGroup();
  #track = L.polyline([], {
    renderer: L.svg({ pane: "track" }),
    className: "track",
    color: "#7b2fd1",
    weight: 4,
    interactive: false,
  });
  #container = createElement("div", { id: "map" });
  #tileError = createElement("p.banner.warning");
  #selectionError = createElement("p.banner.warning");
  #list = createElement("div.scroll", { "data-empty": "No positions." });
  #search = createSearchInput("Find", () => this.#renderRows());

  constructor(selectedAddress, state) {
    this.#state = state;
    this.#selectedAddress = selectedAddress;
    const change = () => {
      saveCoordinateFormat(formatSelect.value);
      requestRefresh();
    };
    const options = Object.entries(COORDINATE_FORMATS).map(([format, label]) => new Option(label, format));
    const formatSelect = createElement("select", { "aria-label": "Coordinate format", change }, ...options);
    formatSelect.value = getCoordinateFormat();
    const fitButton = createButton("button", "All", () => this.#fitPositions(this.#positions));
    const toolbar = createElement("div.toolbar", {}, this.#search, formatSelect, fitButton);
    const sidebar = createElement(
      "div.pane.sidebar",
      {},
      toolbar,
      this.#tileError,
      this.#selectionError,
      this.#list,
    );
    this.elements = [createElement("section.pane.map-view", {}, this.#container, sidebar)];
  }

  changeSelection(address) {
    this.#selectedAddress = address;
    this.#shouldFitBounds = true;
    this.#list.scrollTo(0, 0);
  }

  async refreshView() {
    this.#map ??= this.#createMap();
    const address = this.#selectedAddress;
    const { positions } = await getJson("/positions");
    const selected = positions.find((position) => position.address === address);
    const track = selected ? await this.#fetchTrack(selected) : [];
    if (!this.#container.isConnected || address !== this.#selectedAddress) return;
    this.#positions = annotatePositions(positions, this.#state, address);
    this.#selectionError.textContent =
      address && !selected ? "That member has sent no position to this node." : "";
    if (this.#shouldFitBounds) this.#fitPositions(selected ? [selected, ...track] : positions);
    this.#track.setLatLngs(track.map(getLatLng));
    this.#renderMarkers();
    this.#renderLabels();
    this.#renderRows();
  }

  closeView() {
    this.#map?.remove();
  }

  async #fetchTrack({ address, fixed_at_s: fixedAtS }) {
    const sinceS = Math.max(0, Math.floor(fixedAtS - TRACK_DURATION_S));
    return (await getJson(`/positions/${address}?since_s=${sinceS}&limit=${TRACK_POINT_COUNT_MAX}`))
      .positions;
  }

  #createMap() {
    // One canvas draws thousands of markers quickly. The tolerance enlarges their touch targets.
    const map = L.map(this.#container, {
      renderer: L.canvas({ tolerance: 14 }),
      minZoom: 1,
      maxZoom: ZOOM_MAX,
      zoomAnimation: false,
      fadeAnimation: false,
    });
    map.attributionControl.setPrefix("Leaflet");
    map.createPane("track").style.zIndex = 300; // Between the tiles and the markers.
    addGraticule(map);
    map.setView([20, 0], 2).on("moveend", () => this.#renderLabels());
    for (const component of [L.control.scale(), this.#track, this.#labels]) component.addTo(map);
    addTiles(map).catch((error) => (this.#tileError.textContent = `No map tiles: ${error.message}`));
    const observer = new ResizeObserver(() => map.invalidateSize());
    observer.observe(this.#container);
    return map.on("unload", () => observer.disconnect());
  }

  #fitPositions(positions) {
    if (!positions.length) return;
    this.#map.fitBounds(L.latLngBounds(positions.map(getLatLng)), FIT_OPTIONS);
    this.#shouldFitBounds = false;
  }

  #renderMarkers() {
    for (const position of this.#positions) {
      const { address } = position;
      if (!this.#markers.has(address)) {
        const marker = L.circleMarker(getLatLng(position), { color: "#fff", weight: 2, fillOpacity: 1 });
        this.#markers.set(
          address,
          marker.on("click", () => (location.hash = `map/${address}`)).addTo(this.#map),
        );
      }
      const isProminent = position.isSelected || position.hasSos;
      const marker = this.#markers.get(address).setLatLng(getLatLng(position));
      marker.setStyle({ fillColor: TONE_COLORS[position.tone], radius: isProminent ? 12 : 8 });
      if (isProminent) marker.bringToFront();
    }
  }

  /** Label the visible markers in list order, skipping those whose label would overlap an earlier one. */
  #renderLabels() {
    const bounds = this.#map.getBounds();
    const labelledPoints = [];
    this.#labels.clearLayers();
    for (const position of this.#positions) {
      if (labelledPoints.length === LABEL_COUNT_MAX) break;
      const latLng = getLatLng(position);
      const point = this.#map.latLngToContainerPoint(latLng);
      const overlapsLabel = ({ x, y }) =>
        Math.abs(x - point.x) < LABEL_SIZE_PX.x && Math.abs(y - point.y) < LABEL_SIZE_PX.y;
      if (!bounds.contains(latLng) || labelledPoints.some(overlapsLabel)) continue;
      labelledPoints.push(point);
      const content = createElement("span", {}, `${position.name} · `, createAge(position.fixed_at_s));
      this.#labels.addLayer(
        L.tooltip(latLng, { content, permanent: true, direction: "right", offset: [10, 0] }),
      );
    }
  }

  #renderRows() {
    const positions = this.#positions.filter((position) => matchesQuery(this.#search.value, position.name));
    renderTruncatedList(this.#list, positions, createPositionRow);
  }
}

export function createView(selection, state) {
  return new MapView(selection, state);
}
