// The map of the Network view: relays and gateways at their positions, and their links with margins.

import { addGraticule, addTiles, L, ZOOM_MAX } from "./basemap.js";
import { createElement } from "./dom.js";

const WEAK_MARGIN_DB = 6;
const FAIR_MARGIN_DB = 12;
const COLORS = { danger: "#d92d20", warning: "#c77700", success: "#1a7f4b", neutral: "#6b7785" };

const getLatLng = ({ location }) => [location.lat, location.lon];

function getLinkColor(marginDb) {
  if (marginDb === null) return COLORS.neutral;
  if (marginDb < WEAK_MARGIN_DB) return COLORS.danger;
  return marginDb < FAIR_MARGIN_DB ? COLORS.warning : COLORS.success;
}

/** Return each link between two of `routers` once, with the lower margin of its two directions. */
function listLinks(routers) {
  const routersByName = new Map(routers.map((router) => [router.callSign, router]));
  const links = new Map();
  for (const router of routers) {
    for (const { call_sign: name, margin_db: marginDb } of router.links) {
      const peer = routersByName.get(name);
      const key = JSON.stringify([router.callSign, name].sort());
      if (!peer || (links.get(key)?.marginDb ?? Infinity) < (marginDb ?? Infinity)) continue;
      const isRoute = router.parent === name || peer.parent === router.callSign;
      links.set(key, { ends: [router, peer], marginDb, isRoute });
    }
  }
  return [...links.values()];
}

function createLinkLine({ ends, marginDb, isRoute }) {
  const isDown = ends.some((router) => router.isDown);
  const line = L.polyline(ends.map(getLatLng), {
    className: "radio-link",
    color: getLinkColor(isDown ? null : marginDb),
    weight: isRoute ? 4 : 2,
    dashArray: isRoute ? null : "5 6",
  });
  if (marginDb === null || isDown) return line;
  return line.bindTooltip(`${marginDb} dB`, { permanent: isRoute, direction: "center" });
}

export class NetworkMap {
  element = createElement("div", { id: "map" });
  #map = null;
  #layer = L.layerGroup();
  #contentKey = "";
  #selectRouter;

  constructor(selectRouter) {
    this.#selectRouter = selectRouter;
  }

  /** Each of `routers` has a location. */
  renderRouters(routers) {
    if (!routers.length || !this.element.isConnected) return;
    this.#map ??= this.#createMap(routers);
    const contentKey = JSON.stringify(routers.map(({ lines, ...fields }) => fields));
    if (contentKey === this.#contentKey) return;
    this.#contentKey = contentKey;
    this.#layer.clearLayers();
    for (const link of listLinks(routers)) this.#layer.addLayer(createLinkLine(link));
    for (const router of routers) this.#layer.addLayer(this.#createMarker(router));
  }

  closeMap() {
    this.#map?.remove();
  }

  #createMarker(router) {
    const { callSign, role, tone } = router;
    const radius = role === "gateway" ? 11 : 7;
    return L.circleMarker(getLatLng(router), { radius, color: "#fff", fillColor: COLORS[tone], fillOpacity: 1 })
      .bindTooltip(createElement("span", {}, callSign), { permanent: true, direction: "top", offset: [0, -radius] })
      .on("click", () => this.#selectRouter(callSign));
  }

  #createMap(routers) {
    const map = L.map(this.element, { maxZoom: ZOOM_MAX, zoomAnimation: false, fadeAnimation: false });
    map.attributionControl.setPrefix("Leaflet");
    addGraticule(map);
    map.fitBounds(routers.map(getLatLng), { padding: [50, 50], maxZoom: 14, animate: false });
    for (const component of [L.control.scale(), this.#layer]) component.addTo(map);
    addTiles(map).catch(() => {}); // The Map view reports the error, and the graticule remains.
    const observer = new ResizeObserver(() => map.invalidateSize());
    observer.observe(this.element);
    return map.on("unload", () => observer.disconnect());
  }
}
