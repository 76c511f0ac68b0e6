// Every member's track, on one canvas. The page keeps the tracks, and fetches only those that have changed.

import { getJson } from "./api.js";
import { L } from "./basemap.js";
import { createElement } from "./dom.js";
import { getNodeTimeS } from "./format.js";

const HOUR_S = 3600;
const UNITS_PER_DEGREE = 100_000;
const SEARCH_PERIOD = -1; // The open incident, or else a day.
const PERIODS_H = [
  [SEARCH_PERIOD, "Tracks: this search"],
  [2, "Tracks: 2 h"],
  [6, "Tracks: 6 h"],
  [24, "Tracks: 24 h"],
  [72, "Tracks: 3 days"],
  [0, "No tracks"],
];
const STORAGE_KEY = "track-period";
const STEP_MIN_PX = 3; // A nearer fix adds nothing to the drawing.
const DRAWING_TIME_MS_MAX = 20; // Before the page may respond again.
const CHUNK_COUNT_PER_STEP = 100;
const COLORS = ["#d6336c", "#1c7ed6", "#e8590c", "#0ca678", "#ae3ec9", "#a07400", "#15aabf", "#5c940d"];

const chunks = new Map(); // By member and hour.
let cursor = "";
let fetchedSinceS = Infinity;

const getPeriodH = () => Number(localStorage.getItem(STORAGE_KEY) ?? SEARCH_PERIOD);

/** Return the Unix time from which tracks are shown. The node keeps them by whole hours. */
export function getTrackStartS(state) {
  const startS = getPeriodH() > 0 ? getNodeTimeS() - getPeriodH() * HOUR_S : state.searchStartS;
  return Math.max(0, Math.floor(startS / HOUR_S) * HOUR_S);
}

/** Return the points of a line in Web Mercator, as x and y from 0 to 1, and extend `box` to them. */
function projectLine([latSteps, lonSteps], box) {
  const points = new Float64Array(2 * latSteps.length);
  for (let index = 0, lat = 0, lon = 0; index < latSteps.length; index++) {
    lat += latSteps[index] / UNITS_PER_DEGREE;
    lon += lonSteps[index] / UNITS_PER_DEGREE;
    const x = (points[2 * index] = lon / 360 + 0.5);
    const y = (points[2 * index + 1] = 0.5 - Math.atanh(Math.sin((lat * Math.PI) / 180)) / (2 * Math.PI));
    box.left = Math.min(box.left, x);
    box.right = Math.max(box.right, x);
    box.top = Math.min(box.top, y);
    box.bottom = Math.max(box.bottom, y);
  }
  return points;
}

function saveChunk({ address, start_s: startS, lines }) {
  const box = { left: 1, top: 1, right: 0, bottom: 0 };
  const chunk = { address, startS, box, lines: lines.map((line) => projectLine(line, box)) };
  chunks.set(`${address}/${startS}`, chunk);
  return chunk;
}

function selectColor(name) {
  return COLORS[[...name].reduce((sum, character) => (sum * 31 + character.codePointAt(0)) % 65_521, 0) % COLORS.length];
}

export class TrackLayer {
  #map;
  #state;
  #canvas = createElement("canvas.tracks");
  #queue = []; // The chunks that are still to be drawn.
  #timer = null;
  #request = null;
  #error = null;
  #startS = null;
  #view = null;
  #changedAddresses = new Set();

  /** `control` selects the period. */
  constructor(map, state) {
    [this.#map, this.#state] = [map, state];
    const change = () => {
      localStorage.setItem(STORAGE_KEY, this.control.value);
      this.#restartDrawing();
      dispatchEvent(new Event("refresh"));
    };
    const options = PERIODS_H.map(([hours, label]) => new Option(label, hours));
    this.control = createElement("select.track-period", { "aria-label": "Tracks", change }, ...options);
    this.control.value = getPeriodH();
    const pane = map.createPane("all-tracks");
    pane.style.zIndex = 280;
    pane.append(this.#canvas);
    map.on("moveend resize", () => this.#restartDrawing());
    map.on("unload", () => {
      clearTimeout(this.#timer);
      this.#map = null;
    });
  }

  /** Start to fetch the changes, and throw the last fetch's error. */
  refreshTracks() {
    this.startFetch();
    if (this.#error) throw this.#error;
  }

  /** It runs in the background, so that a day of tracks delays nothing else. */
  startFetch() {
    if (this.#startS !== getTrackStartS(this.#state)) this.#restartDrawing();
    this.#request ??= this.#fetchChanges()
      .then(
        () => (this.#error = null),
        (error) => (this.#error = error),
      )
      .finally(() => (this.#request = null));
  }

  /** Return whether the track of `address` has changed since the last such call. */
  takeChange(address) {
    return this.#changedAddresses.delete(address);
  }

  async #fetchChanges() {
    for (let hasMore = getPeriodH() !== 0; hasMore && this.#map; ) {
      if (getTrackStartS(this.#state) < fetchedSinceS) cursor = "";
      fetchedSinceS = getTrackStartS(this.#state);
      const [sinceS, requestedCursor] = [fetchedSinceS, cursor];
      const page = await getJson(`/tracks?since_s=${sinceS}&cursor=${cursor}`);
      if (!this.#map || cursor !== requestedCursor) return;
      ({ cursor, has_more: hasMore } = page);
      for (const record of page.tracks) this.#changedAddresses.add(record.address);
      // The node prepares the next page meanwhile.
      const isBusy = hasMore;
      setTimeout(() => {
        const newChunks = page.tracks.map(saveChunk);
        if (!this.#map) return;
        this.#canvas.dataset.pendingCount = this.#queue.length + newChunks.length;
        this.#drawLater(newChunks);
        this.#canvas.ariaBusy = String(isBusy);
      });
    }
  }

  #restartDrawing() {
    const [map, canvas] = [this.#map, this.#canvas];
    if (!map) return;
    const [size, origin] = [map.getSize(), map.getPixelBounds().min];
    [canvas.width, canvas.height] = [size.x * devicePixelRatio, size.y * devicePixelRatio];
    Object.assign(canvas.style, { width: `${size.x}px`, height: `${size.y}px` });
    L.DomUtil.setPosition(canvas, map.containerPointToLayerPoint([0, 0]));
    this.#view = { size, origin, scale: 256 * 2 ** map.getZoom() };
    this.#startS = getTrackStartS(this.#state);
    for (const [key, { startS }] of chunks) if (startS < this.#startS) chunks.delete(key);
    fetchedSinceS = Math.max(fetchedSinceS, this.#startS);
    this.#queue = [];
    this.#drawLater(getPeriodH() ? [...chunks.values()].sort((left, right) => left.startS - right.startS) : []);
  }

  #drawLater(newChunks) {
    this.#queue = this.#queue.concat(newChunks);
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#drawQueue());
  }

  #drawQueue() {
    const context = this.#canvas.getContext("2d", { willReadFrequently: true });
    const deadlineMs = performance.now() + DRAWING_TIME_MS_MAX;
    context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    context.lineWidth = this.#map.getZoom() < 15 ? 1 : 2;
    context.lineJoin = "bevel";
    while (this.#queue.length && performance.now() < deadlineMs) {
      for (const chunk of this.#queue.splice(-CHUNK_COUNT_PER_STEP)) this.#drawChunk(context, chunk);
      context.getImageData(0, 0, 1, 1); // The canvas would otherwise draw all at once, after this task.
    }
    this.#canvas.dataset.pendingCount = this.#queue.length;
    if (this.#queue.length) this.#drawLater([]);
  }

  #drawChunk(context, { address, box, lines }) {
    const { size, origin, scale } = this.#view;
    if (box.right * scale < origin.x || box.left * scale > origin.x + size.x) return;
    if (box.bottom * scale < origin.y || box.top * scale > origin.y + size.y) return;
    context.strokeStyle = selectColor(this.#state.teamNames.get(address) || address);
    context.beginPath();
    for (const points of lines) {
      let [lastX, lastY] = [points[0] * scale - origin.x, points[1] * scale - origin.y];
      context.moveTo(lastX, lastY);
      for (let index = 2; index < points.length; index += 2) {
        const x = points[index] * scale - origin.x;
        const y = points[index + 1] * scale - origin.y;
        if (Math.abs(x - lastX) + Math.abs(y - lastY) < STEP_MIN_PX && index < points.length - 2) continue;
        context.lineTo((lastX = x), (lastY = y));
      }
    }
    context.stroke();
  }
}
