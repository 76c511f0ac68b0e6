// The Map view: each member's newest position with its age, the tracks, and the markers.

import { isAlertCurrent } from "./alerts.js";
import { getJson, postJson, requestRefresh } from "./api.js";
import { createBaseMap, L } from "./basemap.js";
import { getConversation } from "./conversations.js";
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
import { DotLayer, getLatLng } from "./dots.js";
import { compareNames, formatName, getAgeS, matchesQuery } from "./format.js";
import { MarkerForm } from "./marker_form.js";
import { createMarkerRowContent, MARKER_PREFIX, MarkerLayer } from "./markers.js";
import { fetchPositions } from "./positions.js";
import { SHAPES_SELECTION } from "./searcher.js";
import { fetchShapes } from "./segments.js";
import { getShapeBounds, ShapeLayer } from "./shape_layer.js";
import { TrackLayer } from "./track_layer.js";

const FORM_PREFIX = "new_"; // The recipient's conversation follows.
const FRESH_AGE_MAX_S = 600;
const STALE_AGE_MIN_S = 3600;
const TRACK_DURATION_S = 86_400;
const TRACK_POINT_COUNT_MAX = 3000;
const TRACK_REUSE_MS = 30_000; // A late single position changes no track report.
const OVERVIEW_AGE_MAX_S = 86_400;
const VIEWPORT_STORAGE_KEY = "map-viewport";
const SHAPE_FIT_OPTIONS = { padding: [40, 40], maxZoom: 17, animate: false };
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

/** Add the fields that dots and rows show. Members with an SOS are first. */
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
      key: position.address,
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

function annotateMarkers(markers, ownPosition, selection) {
  return markers.map((marker) => {
    const key = MARKER_PREFIX + marker.message_id;
    const range = ownPosition && formatRange(ownPosition, marker);
    return { ...marker, key, range, format: getCoordinateFormat(), isSelected: key === selection };
  });
}

/** A handheld also shows what command has told it of its teammates and of markers, unless it knows more itself. */
async function fetchContents(status) {
  const [positions, { markers }, { shapes }, view] = await Promise.all([
    fetchPositions(status),
    getJson("/markers"),
    fetchShapes(),
    status.role === "handheld" ? getJson("/team-view") : { positions: [], markers: [] },
  ]);
  const isNewer = (left, right) => left.address === right.address && left.fixed_at_s >= right.fixed_at_s;
  const teammates = view.positions.filter((position) => !positions.some((other) => isNewer(other, position)));
  const getPointKey = ({ kind, location }) => [kind, location.lat, location.lon].join().replace(/\W/g, "_");
  const relayedMarkers = view.markers
    .filter((marker) => !markers.some((other) => getPointKey(other) === getPointKey(marker)))
    .map((marker) => ({ ...marker, message_id: getPointKey(marker), call_sign: "command", created_at_s: view.created_at_s }));
  return {
    positions: [...positions.filter((position) => !teammates.some((other) => isNewer(other, position))), ...teammates],
    markers: [...markers, ...relayedMarkers],
    shapes,
  };
}

/** Return the lines between the gaps of `track`. */
function splitTrack(track) {
  const lines = [];
  for (const position of track) {
    if (position.is_after_gap || !lines.length) lines.push([]);
    lines.at(-1).push(getLatLng(position));
  }
  return lines;
}

function moveToFront(items, key) {
  return [...items].sort((left, right) => (right.key === key) - (left.key === key));
}

function createCoordinateBar([text, markerId]) {
  const coordinates = createElement("p", {}, text);
  const removeMarker = async () => {
    if (!confirm("Remove this marker for everyone who has it?")) return;
    await postJson(`/markers/${markerId}/remove`);
    location.hash = "map";
  };
  const removeButton = markerId && createButton("button", "Remove", removeMarker);
  return createElement("div.toolbar.line", {}, coordinates, createCopyButton(), removeButton);
}

function createPositionRowContent(position) {
  const { altitude_m: altitudeM, accuracy_m: accuracyM } = position.location;
  const details = [
    altitudeM && `Altitude ${Math.round(altitudeM)} m`,
    accuracyM && `±${Math.round(accuracyM)} m`,
    position.range,
  ];
  return [
    createLine(
      createElement("strong", {}, position.name),
      createChip(position.tone, createAge(position.fixed_at_s)),
    ),
    createElement("p", {}, formatCoordinates(position.location, position.format)),
    createElement("small", {}, details.filter(Boolean).join(" · ")),
  ];
}

/** `item` is a position or a marker. */
function createRow(item) {
  return createElement(
    "a.row",
    {
      href: item.isSelected ? "#map" : `#map/${item.key}`,
      "aria-current": item.isSelected,
      click: (event) => event.detail > 1 && event.preventDefault(), // A double click must not deselect.
    },
    ...(item.kind ? createMarkerRowContent(item) : createPositionRowContent(item)),
  );
}

class MapView {
  #state;
  #selection = "";
  #firstRowKey; // Selected without a row. Existing rows never move under the pointer.
  #shouldFitBounds = true;
  #isListingMarkers = false;
  #isShowingShapes = false;
  #positions = [];
  #markers = [];
  #shapes = [];
  #shapeLayer = null;
  #map = null;
  #dotLayer = null;
  #markerLayer = null;
  #trackLayer = null;
  #selectedTrack = {};
  #form = null;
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
  #listTabs = createElement("div.tabs");
  #list = createElement("div.scroll", { "data-empty": "No positions." });
  #search = createSearchInput("Find", () => this.#renderRows());
  #newLink = createElement("a.button.primary.new-marker", { href: `#map/${FORM_PREFIX}` }, "New marker");
  #listPane;

  constructor(selection, state) {
    this.#state = state;
    const change = () => {
      saveCoordinateFormat(formatSelect.value);
      requestRefresh();
    };
    const options = Object.entries(COORDINATE_FORMATS).map(([format, label]) => new Option(label, format));
    const formatSelect = createElement("select", { "aria-label": "Coordinate format", change }, ...options);
    formatSelect.value = getCoordinateFormat();
    const fitButton = createButton("button", "All", () => this.#fitPositions(this.#listOverview()));
    this.#listPane = createElement(
      "div.pane",
      {},
      createElement("div.toolbar", {}, this.#search, formatSelect, fitButton),
      this.#tileError,
      this.#selectionError,
      this.#listTabs,
      this.#list,
      this.#coordinateBar,
    );
    const mapPane = createElement("div.pane.map-pane", {}, this.#container, this.#newLink);
    const sidebar = createElement("div.pane.sidebar", {}, this.#listPane);
    this.elements = [createElement("section.pane.map-view", {}, mapPane, sidebar)];
    this.changeSelection(selection);
  }

  changeSelection(selection) {
    this.#form?.closeForm();
    const isForm = selection.startsWith(FORM_PREFIX);
    this.#form = isForm
      ? new MarkerForm(getConversation(selection.slice(FORM_PREFIX.length), this.#state))
      : null;
    this.#listPane.hidden = this.#newLink.hidden = isForm;
    if (isForm) this.#listPane.after(this.#form.element);
    this.#isShowingShapes = selection === SHAPES_SELECTION;
    this.#selection = isForm || this.#isShowingShapes ? "" : selection;
    this.#shouldFitBounds = Boolean(this.#selection) || this.#isShowingShapes;
    if (!this.#selection) return;
    this.#isListingMarkers = selection.startsWith(MARKER_PREFIX);
    const row = this.#list.querySelector(`[href="#map/${selection}"]`);
    if (row) return row.scrollIntoView({ block: "nearest" });
    this.#firstRowKey = selection;
    this.#list.scrollTo(0, 0);
  }

  async refreshView() {
    this.#map ??= this.#createMap();
    const selection = this.#selection;
    const { positions, markers, shapes } = await fetchContents(this.#state.status);
    this.#shapes = shapes;
    const selectedPosition = positions.find((position) => position.address === selection);
    const track = selectedPosition ? await this.#fetchTrack(selectedPosition) : [];
    if (!this.#container.isConnected || selection !== this.#selection) return;
    this.#positions = annotatePositions(positions, this.#state, selection);
    this.#markers = annotateMarkers(
      markers,
      this.#positions.find(({ isOwn }) => isOwn),
      selection,
    );
    const selected = selectedPosition ?? this.#markers.find(({ isSelected }) => isSelected);
    const error = this.#isListingMarkers
      ? "That marker is no longer on the map."
      : "That member has sent no position to this node.";
    this.#selectionError.textContent = selection && !selected ? error : "";
    if (this.#shouldFitBounds) this.#fitPositions(selected ? [selected, ...track] : this.#listOverview());
    this.#track.setLatLngs(splitTrack(track));
    this.#dotLayer.renderPositions(moveToFront(this.#positions, selection));
    this.#shapeLayer.renderShapes(shapes);
    this.#markerLayer.renderMarkers(this.#markers, !this.#form);
    renderList(
      this.#coordinateBar,
      selected ? [[formatCoordinates(selected.location), selected.marker_id]] : [],
      createCoordinateBar,
      () => selection,
    );
    this.#renderRows();
    await this.#form?.refreshForm(this.#map, positions, this.#state.status.address);
    this.#trackLayer.refreshTracks();
  }

  closeView() {
    this.#form?.closeForm();
    this.#map?.remove();
  }

  async #fetchTrack({ address, fixed_at_s: fixedAtS }) {
    const sinceS = Math.max(0, Math.floor(fixedAtS - TRACK_DURATION_S));
    const path = `/positions/${address}?since_s=${sinceS}&limit=${TRACK_POINT_COUNT_MAX}`;
    const { path: lastPath, fetchedAtMs } = this.#selectedTrack;
    if (this.#trackLayer.takeChange(address) || path !== lastPath || Date.now() - fetchedAtMs > TRACK_REUSE_MS)
      this.#selectedTrack = { ...(await getJson(path)), path, fetchedAtMs: Date.now() };
    return this.#selectedTrack.positions;
  }

  #createMap() {
    const map = createBaseMap(this.#container, (text) => (this.#tileError.textContent = text));
    map.createPane("track").style.zIndex = 300; // Between the tiles and the dots.
    map.createPane("labels").style.zIndex = 350;
    this.#restoreViewport(map);
    this.#dotLayer = new DotLayer(map);
    this.#markerLayer = new MarkerLayer(map);
    this.#shapeLayer = new ShapeLayer(map);
    this.#trackLayer = new TrackLayer(map, this.#state);
    this.#trackLayer.startFetch();
    this.#container.after(this.#trackLayer.control);
    map.on("click", ({ latlng, containerPoint }) => {
      if (this.#form) this.#form.setLocation({ lat: latlng.lat, lon: latlng.wrap().lng });
      else this.#dotLayer.selectNearestCluster(containerPoint);
    });
    return map.addLayer(this.#track);
  }

  /** Keep the center and zoom that the user chose across a change of view and a reload. */
  #restoreViewport(map) {
    const viewport = JSON.parse(sessionStorage.getItem(VIEWPORT_STORAGE_KEY));
    this.#shouldFitBounds = !viewport || Boolean(this.#selection) || this.#isShowingShapes;
    map.setView(...(viewport ?? [[20, 0], 2]));
    map.on("zoomend dragend", () =>
      sessionStorage.setItem(VIEWPORT_STORAGE_KEY, JSON.stringify([map.getCenter(), map.getZoom()])),
    );
  }

  #fitPositions(positions) {
    if (!positions.length) return;
    this.#map.fitBounds(L.latLngBounds(positions.map(getLatLng)), this.#isShowingShapes ? SHAPE_FIT_OPTIONS : FIT_OPTIONS);
    sessionStorage.removeItem(VIEWPORT_STORAGE_KEY);
    this.#shouldFitBounds = false;
  }

  /** Return the positions and markers of the current search. One from an earlier search can be far away. */
  #listOverview() {
    const items = [...this.#positions, ...this.#markers];
    const current = items.filter(
      (item) => item.hasSos || getAgeS(item.fixed_at_s ?? item.created_at_s) < OVERVIEW_AGE_MAX_S,
    );
    const bounds = this.#shapes.length ? getShapeBounds(this.#shapes) : null;
    const corners = [bounds?.getSouthWest(), bounds?.getNorthEast()]
      .filter(Boolean)
      .map(({ lat, lng }) => ({ location: { lat, lon: lng } }));
    return current.length || bounds ? [...current, ...corners] : items;
  }

  #renderRows() {
    const hasMarkers = this.#markers.length > 0;
    const isListingMarkers = this.#isListingMarkers && hasMarkers;
    const tabs = [
      [`Members (${this.#positions.length})`, false, !isListingMarkers],
      [`Markers (${this.#markers.length})`, true, isListingMarkers],
    ];
    renderList(this.#listTabs, hasMarkers ? tabs : [], ([label, isMarkerTab, isCurrent]) => {
      const click = () => {
        this.#isListingMarkers = isMarkerTab;
        this.#renderRows();
      };
      return createElement("button", { click, "aria-pressed": isCurrent }, label);
    });
    const items = moveToFront(isListingMarkers ? this.#markers : this.#positions, this.#firstRowKey).filter(
      (item) =>
        matchesQuery(
          this.#search.value,
          item.name,
          item.call_sign,
          item.kind,
          item.text,
          this.#state.teamNames.get(item.address),
        ),
    );
    renderTruncatedList(this.#list, items, createRow, (item) => item.key);
  }
}

export function createView(selection, state) {
  return new MapView(selection, state);
}
