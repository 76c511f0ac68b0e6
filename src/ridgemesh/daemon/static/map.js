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
  createCopyButton,
  createElement,
  createLine,
  createSearchInput,
  renderList,
  renderTruncatedList,
} from "./dom.js";
import { compareNames, formatName, getAgeS, matchesQuery } from "./format.js";
import { getLatLng, MarkerLayer } from "./markers.js";

const FRESH_AGE_MAX_S = 600;
const STALE_AGE_MIN_S = 3600;
const TRACK_DURATION_S = 86_400;
const TRACK_POINT_COUNT_MAX = 2000;
const OVERVIEW_AGE_MAX_S = 86_400;
const VIEWPORT_STORAGE_KEY = "map-viewport";
const FIT_OPTIONS = { paddingTopLeft: [70, 40], paddingBottomRight: [150, 40], maxZoom: 15, animate: false };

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

/** Add the fields that markers and rows show. Members with an SOS are first. */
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
    .sort((left, right) => right.hasSos - left.hasSos || compareNames(left.name, right.name));
}

function moveToFront(positions, address) {
  return [...positions].sort((left, right) => (right.address === address) - (left.address === address));
}

/** Return the positions of the current search. A fix from an earlier one can be far away. */
function selectOverview(positions) {
  const current = positions.filter((item) => item.hasSos || getAgeS(item.fixed_at_s) < OVERVIEW_AGE_MAX_S);
  return current.length ? current : positions;
}

function createCoordinateBar(text) {
  const coordinates = createElement("p", {}, text);
  return createElement("div.toolbar.line", {}, coordinates, createCopyButton(coordinates));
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
    {
      href: position.isSelected ? "#map" : `#map/${position.address}`,
      "aria-current": position.isSelected,
      click: (event) => event.detail > 1 && event.preventDefault(), // A double click must not deselect.
    },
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
  #firstRowAddress; // Selected without a row. Existing rows never move under the pointer.
  #shouldFitBounds = true;
  #positions = [];
  #map = null;
  #markers = null;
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
  #coordinateBar = createElement("div");
  #list = createElement("div.scroll", { "data-empty": "No positions." });
  #search = createSearchInput("Find", () => this.#renderRows());

  constructor(selectedAddress, state) {
    this.#state = state;
    this.#selectedAddress = this.#firstRowAddress = selectedAddress;
    const change = () => {
      saveCoordinateFormat(formatSelect.value);
      requestRefresh();
    };
    const options = Object.entries(COORDINATE_FORMATS).map(([format, label]) => new Option(label, format));
    const formatSelect = createElement("select", { "aria-label": "Coordinate format", change }, ...options);
    formatSelect.value = getCoordinateFormat();
    const fitButton = createButton("button", "All", () => this.#fitPositions(selectOverview(this.#positions)));
    const toolbar = createElement("div.toolbar", {}, this.#search, formatSelect, fitButton);
    const sidebar = createElement(
      "div.pane.sidebar",
      {},
      toolbar,
      this.#tileError,
      this.#selectionError,
      this.#list,
      this.#coordinateBar,
    );
    this.elements = [createElement("section.pane.map-view", {}, this.#container, sidebar)];
  }

  changeSelection(address) {
    this.#selectedAddress = address;
    this.#shouldFitBounds = Boolean(address);
    if (!address) return;
    const row = this.#list.querySelector(`[href="#map/${address}"]`);
    if (row) return row.scrollIntoView({ block: "nearest" });
    this.#firstRowAddress = address;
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
    if (this.#shouldFitBounds)
      this.#fitPositions(selected ? [selected, ...track] : selectOverview(this.#positions));
    this.#track.setLatLngs(track.map(getLatLng));
    this.#markers.renderPositions(moveToFront(this.#positions, address));
    renderList(this.#coordinateBar, selected ? [formatCoordinates(selected.location)] : [], createCoordinateBar);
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
    // One canvas draws thousands of markers quickly.
    const map = L.map(this.#container, {
      renderer: L.canvas(),
      minZoom: 1,
      maxZoom: ZOOM_MAX,
      zoomAnimation: false,
      fadeAnimation: false,
    });
    map.attributionControl.setPrefix("Leaflet");
    map.createPane("track").style.zIndex = 300; // Between the tiles and the markers.
    map.createPane("labels").style.zIndex = 350;
    addGraticule(map);
    this.#restoreViewport(map);
    this.#markers = new MarkerLayer(map);
    for (const component of [L.control.scale(), this.#track]) component.addTo(map);
    addTiles(map).catch((error) => (this.#tileError.textContent = `No map tiles: ${error.message}`));
    const observer = new ResizeObserver(() => map.invalidateSize());
    observer.observe(this.#container);
    return map.on("unload", () => observer.disconnect());
  }

  /** Keep the center and zoom that the user chose across a change of view and a reload. */
  #restoreViewport(map) {
    const viewport = JSON.parse(sessionStorage.getItem(VIEWPORT_STORAGE_KEY));
    this.#shouldFitBounds = !viewport || Boolean(this.#selectedAddress);
    map.setView(...(viewport ?? [[20, 0], 2]));
    map.on("zoomend dragend", () =>
      sessionStorage.setItem(VIEWPORT_STORAGE_KEY, JSON.stringify([map.getCenter(), map.getZoom()])),
    );
  }

  #fitPositions(positions) {
    if (!positions.length) return;
    this.#map.fitBounds(L.latLngBounds(positions.map(getLatLng)), FIT_OPTIONS);
    sessionStorage.removeItem(VIEWPORT_STORAGE_KEY);
    this.#shouldFitBounds = false;
  }

  #renderRows() {
    const positions = moveToFront(this.#positions, this.#firstRowAddress).filter(({ name, address }) =>
      matchesQuery(this.#search.value, name, this.#state.teamNames.get(address)),
    );
    renderTruncatedList(this.#list, positions, createPositionRow);
  }
}

export function createView(selection, state) {
  return new MapView(selection, state);
}
