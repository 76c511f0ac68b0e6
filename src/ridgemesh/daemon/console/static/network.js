// The Network view: the health and links of each relay and gateway, faults first, and traces.

import { getJson, postJson } from "./api.js";
import {
  createChip,
  createElement,
  createForm,
  createLine,
  createSearchInput,
  renderList,
  renderTruncatedList,
} from "./dom.js";
import { compareNames, formatAge, matchesQuery } from "./format.js";
import { NetworkMap } from "./network_map.js";

const FAULT_CHECK_INTERVAL_MS = 10_000;
const LISTED_NAME_COUNT_MAX = 5;
const LISTED_TRACE_COUNT_MAX = 3;
const STATES = {
  silent: { rank: 0, tone: "danger", label: "Silent" },
  no_modem: { rank: 1, tone: "danger", label: "No radio" },
  receiver_failed: { rank: 1, tone: "danger", label: "Cannot receive" },
  no_uplink: { rank: 1, tone: "danger", label: "No uplink" },
  storage_failed: { rank: 1, tone: "danger", label: "Disk failed" },
  unconfirmed: { rank: 2, tone: "warning", label: "Behind a failed node" },
  congested: { rank: 3, tone: "warning", label: "Congested" },
  up: { rank: 4, tone: "success", label: "Up" },
  unknown: { rank: 5, tone: "neutral", label: "No report yet" },
};
const REMEDIES = {
  add_uplink: (callSign) => `Give ${callSign} an uplink.`,
  add_gateway: (callSign) => `Add a gateway among the teams around ${callSign}, or use more frequencies.`,
};
const CELL_ADVICE = {
  add_relay: "another relay among its handhelds would help most",
  add_uplink: "an uplink here would help most",
};
const TRACE_STATES = {
  pending: ["neutral", "Waiting"],
  answered: ["success", "Answered"],
  no_answer: ["danger", "No answer"],
  no_route: ["danger", "No gateway has a route"],
};

let faults = [];
let congestedRouters = [];
let faultsCheckedAtMs = -Infinity;

async function fetchHealth() {
  const health = await getJson("/health");
  faults = health.routers.filter(({ state }) => STATES[state].tone === "danger");
  congestedRouters = health.routers.filter(({ remedy }) => remedy);
  faultsCheckedAtMs = performance.now();
  return health;
}

const formatRemedy = ({ remedy }) => REMEDIES[remedy.action](remedy.call_sign);
const listRemedies = () => [...new Set(congestedRouters.map(formatRemedy))].sort();
const getFaultOccurrence = () =>
  `network:${faults.length ? faults.map((fault) => [fault.call_sign, fault.state]) : listRemedies()}`;

/** Update the faults that `createNetworkWarning` shows. A dismissal ends when they change. */
export async function refreshFaults(status) {
  if (status.role !== "coordinator" || !status.daemon.is_hub_connected) [faults, congestedRouters] = [[], []];
  else if (performance.now() >= faultsCheckedAtMs + FAULT_CHECK_INTERVAL_MS) await fetchHealth();
  for (const key of Object.keys(localStorage))
    if (key.startsWith("dismissed:network:") && key !== `dismissed:${getFaultOccurrence()}`)
      localStorage.removeItem(key);
}

export function createNetworkWarning() {
  if (!faults.length) {
    const remedies = listRemedies().slice(0, LISTED_NAME_COUNT_MAX);
    const text = `The radio is overloaded, so messages are slow. ${remedies.join(" ")}`;
    return remedies.length ? { text, tone: "warning", occurrence: getFaultOccurrence() } : null;
  }
  const names = faults.map((fault) => `${fault.call_sign} (${STATES[fault.state].label.toLowerCase()})`);
  const omittedCount = names.splice(LISTED_NAME_COUNT_MAX).length;
  const text = `Network fault: ${names.join(", ")}${omittedCount ? ` and ${omittedCount} more` : ""}.`;
  return { text, tone: "danger", occurrence: getFaultOccurrence() };
}

function formatLink({ call_sign: callSign, margin_db: marginDb }) {
  return marginDb === null ? callSign : `${callSign} (${marginDb} dB)`;
}

function describeRadio({ report, links }) {
  const { battery_voltage_v: voltageV = null, battery_percent: percent = null } = report ?? {};
  return [
    voltageV !== null && `Battery: ${voltageV.toFixed(2)} V`,
    percent !== null && `Battery: ${percent}%`,
    links.length && `Hears ${links.map(formatLink).join(", ")}`,
  ].filter(Boolean);
}

function describeCell({ mode, frequency, utilization, planned_utilization: plannedUtilization, advice }) {
  const formatShare = (share) => `${Math.round(100 * share)}%`;
  const parts =
    mode === "cell"
      ? [`Cell on frequency ${frequency}`, `${formatShare(utilization)} busy`]
      : ["Shared frequency", frequency !== null && `frequency ${frequency} on standby`];
  parts.push(plannedUtilization !== null && `${formatShare(plannedUtilization)} at the planned peak`);
  return [...parts, CELL_ADVICE[advice]].filter(Boolean).join(" · ");
}

function describeRouter(record, nowS) {
  const { call_sign: callSign, role, state, silent_s: silentS, report, links, location } = record;
  const position = report?.parent ? `${role} behind ${report.parent}` : role;
  const lines = [`${position} · ${silentS === null ? "not heard" : `heard ${formatAge(nowS - silentS)}`}`];
  if (report) {
    lines.push(
      `Handhelds: ${report.handheld_count} · airtime: ${report.airtime_percent}%`,
      `Queue: ${report.queue_percent}% · dropped packets: ${report.drop_count}`,
      `Release ${report.release} · district key ${report.key_epoch}`,
      `Started ${formatAge(nowS - report.age_s - report.uptime_s)} · reported ${formatAge(nowS - report.age_s)}`,
    );
  }
  if (record.remedy) lines.push(`Overloaded ${report.overload_percent}% of the time. ${formatRemedy(record)}`);
  if (record.cell) lines.push(describeCell(record.cell));
  lines.push(...describeRadio(record));
  const isDown = ["silent", "no_modem", "receiver_failed"].includes(state);
  return { callSign, role, lines, links, location, parent: report?.parent, isDown, ...STATES[state] };
}

function describeTrace({ call_sign: callSign, state, hops, answer }) {
  const formatHop = (hop) =>
    formatLink(hop) + (STATES[hop.state]?.tone === "danger" ? ` [${STATES[hop.state].label}]` : "");
  const lines = hops.length ? [hops.map(formatHop).join(" → ")] : [];
  if (answer) lines.push(`Round trip: ${answer.round_trip_s} s`, ...describeRadio(answer));
  const [tone, label] = TRACE_STATES[state];
  return { callSign: `Trace to ${callSign}`, lines, tone, label };
}

function createCard({ callSign, lines, tone, label }) {
  const title = createLine(createElement("h2", {}, callSign), createChip(tone, label));
  return createElement(
    "div.card",
    {},
    title,
    ...lines.map((line) => createElement("div", {}, createElement("small", {}, line))),
  );
}

export function createView(selection, state) {
  let routers = [];

  function renderRouters() {
    const matches = routers.filter(({ callSign }) => matchesQuery(search.value, callSign));
    renderTruncatedList(cards, matches, createCard, (router) => router.callSign);
  }

  async function refreshView() {
    const [health, { traces }] = await Promise.all([fetchHealth(), getJson("/traces")]);
    routers = health.routers
      .map((record) => describeRouter(record, state.status.daemon.utc_s))
      .sort((left, right) => left.rank - right.rank || compareNames(left.callSign, right.callSign));
    renderRouters();
    renderList(traceCards, traces.slice(0, LISTED_TRACE_COUNT_MAX).map(describeTrace), createCard);
    traceCards.hidden = !traces.length;
    const locatedRouters = routers.filter(({ location }) => location);
    mapPane.hidden = !locatedRouters.length;
    listPane.classList.toggle("sidebar", !mapPane.hidden);
    mapNote.textContent =
      health.sites_error ??
      (mapPane.hidden ? "To see the links on a map, put sites.csv into this node's directory." : "");
    mapNote.hidden = !mapNote.textContent;
    map.renderRouters(locatedRouters);
  }

  const map = new NetworkMap((callSign) => {
    search.value = callSign;
    renderRouters();
  });
  const mapPane = createElement("div.pane.map-pane", { hidden: "" }, map.element);
  const mapNote = createElement("p.toolbar");
  const cards = createElement("div.cards", { "data-empty": "No relays or gateways." });
  const traceCards = createElement("div.cards.notes");
  const search = createSearchInput("Find or trace a radio", renderRouters);
  const startTrace = () => postJson("/traces", { to: search.value });
  const toolbar = createElement("div.toolbar", {}, search, createElement("button", {}, "Trace"));
  const listPane = createElement(
    "div.pane",
    {},
    createForm("form", startTrace, toolbar),
    createElement("div.scroll", {}, traceCards, cards, mapNote),
  );
  const pane = createElement("section.pane.map-view", {}, mapPane, listPane);
  return { elements: [pane], refreshView, closeView: () => map.closeMap() };
}
