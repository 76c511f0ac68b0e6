// The Network view: the health of each relay and gateway, faults first.

import { getJson } from "./api.js";
import { createChip, createElement, createLine, createSearchInput, renderTruncatedList } from "./dom.js";
import { compareNames, formatAge, matchesQuery } from "./format.js";

const STATES = {
  silent: { rank: 0, tone: "danger", label: "Silent" },
  no_modem: { rank: 1, tone: "danger", label: "No radio" },
  no_uplink: { rank: 1, tone: "danger", label: "No uplink" },
  unconfirmed: { rank: 2, tone: "warning", label: "Behind a failed node" },
  congested: { rank: 3, tone: "warning", label: "Congested" },
  up: { rank: 4, tone: "success", label: "Up" },
  unknown: { rank: 5, tone: "neutral", label: "No report yet" },
};

function describeRouter({ call_sign: callSign, role, state, silent_s: silentS, report }, nowS) {
  const position = report?.parent ? `${role} behind ${report.parent}` : role;
  const lines = [`${position} · ${silentS === null ? "not heard" : `heard ${formatAge(nowS - silentS)}`}`];
  if (report) {
    lines.push(
      `Handhelds: ${report.handheld_count} · airtime: ${report.airtime_percent}%`,
      `Queue: ${report.queue_percent}% · dropped packets: ${report.drop_count}`,
      `Started ${formatAge(nowS - report.age_s - report.uptime_s)} · reported ${formatAge(nowS - report.age_s)}`,
    );
  }
  return { callSign, lines, ...STATES[state] };
}

function createRouterCard({ callSign, lines, tone, label }) {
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
    renderTruncatedList(
      cards,
      routers.filter(({ callSign }) => matchesQuery(search.value, callSign)),
      createRouterCard,
    );
  }

  async function refreshView() {
    routers = (await getJson("/health")).routers
      .map((record) => describeRouter(record, state.status.daemon.utc_s))
      .sort((left, right) => left.rank - right.rank || compareNames(left.callSign, right.callSign));
    renderRouters();
  }

  const cards = createElement("div.cards", { "data-empty": "No relays or gateways." });
  const search = createSearchInput("Find a relay or gateway", renderRouters);
  const pane = createElement(
    "section.pane",
    {},
    createElement("div.toolbar", {}, search),
    createElement("div.scroll", {}, cards),
  );
  return { elements: [pane], refreshView };
}
