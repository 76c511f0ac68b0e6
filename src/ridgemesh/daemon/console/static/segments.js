// A coordinator's segments: the map with all tracks, the share that is swept, and each segment's team.

import { createThrottledFetch, getJson, postJson, RefusalError, requestRefresh } from "./api.js";
import { createBaseMap } from "./basemap.js";
import { createButton, createChip, createElement, createForm, createLine, renderList, renderTruncatedList, showError } from "./dom.js";
import { createFileButton, downloadFile, uploadFile } from "./files.js";
import { compareNames, formatTime } from "./format.js";
import { fetchPositions } from "./positions.js";
import { ShapeForm } from "./shape_form.js";
import { getShapeBounds, KIND_LABELS, ShapeLayer } from "./shape_layer.js";
import { getTrackStartS, TrackLayer } from "./track_layer.js";

const COVERAGE_INTERVAL_MS = 10_000;
const FIT_OPTIONS = { padding: [30, 30], maxZoom: 16, animate: false };
const EXPORT_FORMATS = { "": "Export", geojson: "GeoJSON", gpx: "GPX", kml: "KML" };

export const fetchShapes = createThrottledFetch("/shapes");

const formatShare = (coverage) => `${Math.floor(100 * coverage.swept_share)}%`;

function formatSize({ area_m2: areaM2, length_m: lengthM }) {
  return lengthM ? `${(lengthM / 1000).toFixed(1)} km` : `${(areaM2 / 10_000).toFixed(1)} ha`;
}

function createDeliveryChip({ team, deliveries }) {
  const count = (status) => deliveries.filter((delivery) => delivery.status === status).length;
  if (!team) return null;
  if (!deliveries.length) return createChip("danger", "That team has no members now");
  if (count("failed")) return createChip("danger", `${count("failed")} of ${deliveries.length} lack it`);
  if (count("pending")) return createChip("warning", `Sending: ${count("delivered")} of ${deliveries.length} have it`);
  return createChip("success", deliveries.length > 1 ? `All ${deliveries.length} have it` : "Delivered");
}

function createSelect(label, optionLabels, value) {
  const options = optionLabels.map(([optionValue, text]) => new Option(text, optionValue, false, optionValue === value));
  return createElement("select", { "aria-label": label }, ...options);
}

class SegmentView {
  #state;
  #map = null;
  #shapeLayer;
  #trackLayer;
  #form = null;
  #shapes = [];
  #selectedName = null;
  #hasFitted = false;
  #coverage = { segments: [] };
  #coverageRequest = { key: null, dueAtMs: 0 };
  #container = createElement("div", { id: "map" });
  #notice = createElement("p.banner.info");
  #editor = createElement("div");
  #list = createElement("div", { "data-empty": "No segments yet. Import a file, or draw one." });
  #listPane;

  constructor(state) {
    this.#state = state;
    const exportSelect = createSelect("Export", Object.entries(EXPORT_FORMATS), "");
    exportSelect.addEventListener("change", async () => {
      const format = exportSelect.value;
      exportSelect.value = "";
      await downloadFile(`/shapes/export/${format}`, `segments.${format}`).catch(showError);
    });
    const toolbar = createElement(
      "div.toolbar",
      {},
      createFileButton("Import", ".geojson,.json,.gpx,.kml,.kmz", (file) => this.#importFile(file)),
      createButton("button", "Draw", () => this.#openForm()),
      exportSelect,
    );
    const lists = createElement("div.scroll", {}, this.#notice, this.#editor, this.#list);
    this.#listPane = createElement("div.pane", {}, toolbar, lists);
    const mapPane = createElement("div.pane.map-pane", {}, this.#container);
    const sidebar = createElement("div.pane.sidebar", {}, this.#listPane);
    this.element = createElement("div.pane.map-view.segment-view", {}, mapPane, sidebar);
  }

  async refreshView() {
    this.#map ??= this.#createMap();
    this.#shapes = (await fetchShapes()).shapes.sort((left, right) => compareNames(left.name, right.name));
    if (!this.#hasFitted) await this.#fitOverview();
    if (!this.#container.isConnected) return;
    this.#render();
    this.#refreshCoverage();
    this.#trackLayer.refreshTracks();
  }

  closeView() {
    this.#map?.remove();
  }

  #createMap() {
    const map = createBaseMap(this.#container, (text) => (this.#notice.textContent = text)).setView([20, 0], 2);
    this.#shapeLayer = new ShapeLayer(map, (name) => this.#selectShape(name));
    this.#trackLayer = new TrackLayer(map, this.#state);
    this.#container.after(this.#trackLayer.control);
    map.on("dragstart", () => (this.#hasFitted = true));
    return map.on("click", ({ latlng }) => this.#form?.addCorner(latlng));
  }

  async #fitOverview() {
    const positions = this.#shapes.length ? [] : await fetchPositions(this.#state.status);
    const points = positions.map(({ location }) => ({ geometry: { type: "Point", coordinates: [location.lon, location.lat] } }));
    this.#fitShapes([...this.#shapes, ...points]);
  }

  #fitShapes(shapes) {
    if (!shapes.length || !this.#container.isConnected) return;
    this.#map.fitBounds(getShapeBounds(shapes), FIT_OPTIONS);
    this.#hasFitted = true;
  }

  /** It loads in the background, because the first measurement of a day can take many seconds. */
  async #refreshCoverage() {
    const request = this.#coverageRequest;
    const key = JSON.stringify([getTrackStartS(this.#state), this.#shapes.map((shape) => [shape.geometry, shape.kind, shape.width_m])]);
    if (request.isActive || (key === request.key && performance.now() < request.dueAtMs)) return;
    if (key !== request.key) this.#coverage = { segments: [] };
    Object.assign(request, { key, isActive: true });
    try {
      let result;
      do {
        result = await getJson(`/coverage?since_s=${getTrackStartS(this.#state)}`);
        if (!this.#container.isConnected) return;
        const measuredNames = new Set(result.segments.map(({ name }) => name));
        const others = this.#coverage.segments.filter(({ name }) => result.has_more && !measuredNames.has(name));
        this.#coverage = { ...result, segments: [...result.segments, ...others] };
        this.#render();
      } while (result.has_more);
    } catch (error) {
      this.#coverage = { segments: [], error: error.message };
    } finally {
      Object.assign(request, { isActive: false, dueAtMs: performance.now() + COVERAGE_INTERVAL_MS });
    }
  }

  async #importFile(file) {
    const postFile = async (options) => postJson("/shapes/import", { upload_id: await uploadFile(file), ...options });
    const result = await postFile().catch((error) => {
      if (!(error instanceof RefusalError && error.message.includes("another outline"))) throw error;
      return confirm(`In this file, ${error.message}. Replace them?`) && postFile({ should_replace: true });
    });
    if (!result) return;
    const skipped = result.skipped_track_count ? ` Recorded tracks left out: ${result.skipped_track_count}.` : "";
    this.#notice.textContent = `Shapes imported from ${file.name}: ${result.shapes.length}.${skipped}`;
    this.#fitShapes(result.shapes);
  }

  #openForm() {
    this.#form = new ShapeForm(this.#map, (name) => {
      this.#form.removeForm();
      [this.#form, this.#listPane.hidden, this.#selectedName] = [null, false, name];
      this.#map.doubleClickZoom.enable();
      requestRefresh();
    });
    this.#map.doubleClickZoom.disable();
    this.#hasFitted = this.#listPane.hidden = true;
    this.#listPane.after(this.#form.element);
    this.#render();
  }

  #selectShape(name) {
    this.#selectedName = name;
    this.#notice.textContent = "";
    this.#render();
    this.#editor.parentElement.scrollTo(0, 0);
  }

  #render() {
    const coverages = new Map(this.#coverage.segments.map((coverage) => [coverage.name, coverage]));
    const shapes = this.#shapes.map((shape) => {
      const coverage = shape.width_m && coverages.get(shape.name);
      const detail = coverage && `${formatShare(coverage)} swept`;
      return { ...shape, coverage, detail, isSelected: shape.name === this.#selectedName };
    });
    this.#shapeLayer.renderShapes(shapes.map(({ coverage, deliveries, ...shape }) => shape), !this.#form);
    const selected = shapes.filter((shape) => shape.isSelected);
    // The editor's key omits what changes by itself, so that a choice in progress stays.
    const editorKeys = selected.map(({ name, team, kind, width_m, note }) => ({ name, team, kind, width_m, note }));
    if (JSON.stringify(editorKeys) !== this.#editor.dataset.key) {
      this.#editor.dataset.key = JSON.stringify(editorKeys);
      this.#editor.replaceChildren(createElement("div"), ...editorKeys.map((shape) => this.#createEditor(shape)));
    }
    const listItem = ({ geometry, ...shape }) => ({ ...shape, sinceS: this.#coverage.since_s, error: this.#coverage.error });
    renderList(this.#editor.firstChild, selected.map(listItem), (shape) => this.#createRow(shape));
    const others = shapes.filter((shape) => !shape.isSelected).map(listItem);
    this.#list.hidden = selected.length > 0 && !others.length;
    renderTruncatedList(this.#list, others, (shape) => this.#createRow(shape), (shape) => shape.name);
  }

  #createRow(shape) {
    const { coverage } = shape;
    const click = () => {
      this.#selectShape(shape.isSelected ? null : shape.name);
      if (!shape.isSelected) this.#fitShapes(this.#shapes.filter(({ name }) => name === shape.name));
    };
    const sweep = coverage
      ? `${formatShare(coverage)} of ${formatSize(coverage)} swept at ${shape.width_m} m wide, since ${formatTime(shape.sinceS)}`
      : shape.width_m && (shape.error ?? "Measuring what is swept…");
    return createElement(
      "div.row.stack.shape-row",
      { click, role: "button", tabindex: 0, keydown: ({ key }) => key === "Enter" && click(), "aria-current": shape.isSelected },
      createLine(
        createElement("strong", {}, shape.name),
        shape.kind !== "segment" && createChip(shape.kind === "reference" ? "neutral" : "danger", KIND_LABELS[shape.kind]),
        shape.kind === "segment" && !shape.team && createChip("neutral", "No team"),
      ),
      shape.team && createElement("div.line.wrap", {}, createElement("p", {}, shape.team), createDeliveryChip(shape)),
      ...shape.concurrent_teams.map((team) => createChip("danger", `Also given to ${team}: save to settle it`)),
      !shape.isSelected && shape.note && createElement("p.preview", {}, shape.note),
      coverage && createElement("progress", { value: coverage.swept_share }),
      sweep && createElement("small", {}, sweep),
      shape.isSelected && createElement("small", {}, `The outline is within ${shape.error_m} m of the original.`),
    );
  }

  #createEditor(shape) {
    const names = [...new Set([shape.team, ...this.#state.teams.map(({ name }) => name)].filter(Boolean))].sort(compareNames);
    const team = createSelect("Team", [["", "No team"], ...names.map((name) => [name, name])], shape.team ?? "");
    const kind = createSelect("Kind", Object.entries(KIND_LABELS), shape.kind);
    const width = createElement("input", { type: "number", min: 1, max: 1000, required: "", value: shape.width_m });
    const label = "Instructions";
    const note = createElement("textarea", { rows: 2, maxlength: 200, placeholder: label, "aria-label": label }, shape.note);
    const saveShape = () =>
      postJson("/shapes", {
        name: shape.name,
        team: team.value,
        kind: kind.value,
        width_m: shape.width_m && Number(width.value),
        note: note.value,
      });
    const removeShape = () =>
      confirm(`Remove ${shape.name} from every map?`) && postJson("/shapes/remove", { names: [shape.name] });
    return createForm(
      "form.row.stack.shape-editor",
      saveShape,
      createLine(team, kind),
      shape.width_m && createElement("label.line", {}, createElement("p", {}, "One searcher sweeps, in meters"), width),
      note,
      createLine(createButton("button", "Remove", removeShape), createElement("button.primary", {}, "Save and send")),
    );
  }
}

export const createSegmentView = (state) => new SegmentView(state);
