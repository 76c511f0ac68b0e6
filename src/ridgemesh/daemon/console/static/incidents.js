// The Record view: a coordinator opens and closes incidents, and searches and downloads their timelines.

import { hasAlertEnded } from "./alerts.js";
import { getJson, postJson, requestRefresh } from "./api.js";
import { formatCoordinates } from "./coordinates.js";
import {
  createButton,
  createChip,
  createDetailToolbar,
  createElement,
  createForm,
  createLine,
  createPanes,
  createSearchInput,
  renderList,
} from "./dom.js";
import { Draft } from "./drafts.js";
import { downloadFile, sendSlowRequest } from "./files.js";
import { formatName, formatTime } from "./format.js";

const PAGE_SIZE = 200;
const UPDATE_INTERVAL_MIN_MS = 3000;
const IDLE_TIME_RATIO = 20; // The node reads its whole database for a timeline.

const EVENT_LABELS = {
  callout: "call-out",
  group: "group message",
  marker_removal: "marker removed",
  sos: "SOS",
  sos_ack: "SOS acknowledged",
  sos_cancel: "SOS cancelled",
  sos_close: "SOS closed",
  sos_open: "SOS open again",
};

function createStateChip({ closed_at_s: closedAtS, archived_at_s: archivedAtS }) {
  return closedAtS
    ? createChip("neutral", archivedAtS ? "Archived" : "Closed")
    : createChip("success", "Open");
}

function describePeriod(incident) {
  const closure = incident.closed_at_s
    ? `, closed by ${incident.closed_by} ${formatTime(incident.closed_at_s)}`
    : "";
  return `Opened by ${incident.opened_by} ${formatTime(incident.opened_at_s)}${closure}`;
}

function createOpeningForm() {
  const text = createElement("input", { required: "", placeholder: "Name", "aria-label": "Name" });
  const start = createElement("input", { type: "datetime-local" });
  const draft = new Draft("incident", { text, start });
  const openIncident = async () => {
    const openedAtS = start.value ? new Date(start.value).getTime() / 1000 : null;
    const incident = await draft.postRequest("/incidents", { name: text.value, opened_at_s: openedAtS });
    location.hash = `incidents/${incident.incident_id}`;
  };
  const form = createForm(
    "form.page.stack",
    openIncident,
    text,
    createElement("label.stack", {}, "Start, if it was earlier than now", start),
    createElement("button.primary", {}, "Open incident"),
  );
  return {
    elements: [createDetailToolbar("#incidents", "New incident"), createElement("div.scroll", {}, form)],
    refreshView() {},
  };
}

function createEventRow(event) {
  const parties = [event.sender, event.recipient].filter(Boolean).join(" → ");
  const kind = EVENT_LABELS[event.kind] ?? event.kind.replace("_", " ");
  const details = [
    event.lat !== null && formatCoordinates(event),
    event.delivery,
    event.is_private && "private",
  ];
  return createElement(
    "div.row",
    {},
    createLine(
      createElement("strong", {}, parties),
      createChip(["sos", "emergency"].includes(event.kind) ? "danger" : "neutral", kind),
      createElement("small", {}, formatTime(event.time_s)),
    ),
    createElement("p.text", {}, event.callout_text ? `${event.text} (to “${event.callout_text}”)` : event.text),
    createElement("small", {}, details.filter(Boolean).join(" · ")),
  );
}

function listOpenItems({ alerts, teams, outCount }) {
  return [
    ...(outCount ? [`People who are still out: ${outCount}.`] : []),
    ...alerts.filter((alert) => !hasAlertEnded(alert)).map((alert) => `The SOS of ${formatName(alert)} has not ended.`),
    ...teams.filter((team) => team.state === "overdue").map((team) => `${team.name} is overdue.`),
  ];
}

function createTimeline(incidentId, state) {
  const path = `/incidents/${incidentId}`;
  let pageCount = 1;
  let loadedKey = null;
  let isLoading = false;
  let updateDueMs = 0;
  const search = createSearchInput("Search the timeline", requestRefresh);
  const privacy = createElement("input", { type: "checkbox", change: requestRefresh });
  const getQuery = () => new URLSearchParams({ search: search.value, has_private: Number(privacy.checked) });
  const moreButton = createButton("button.more", "Show later events", () => {
    pageCount++;
    requestRefresh();
  });
  moreButton.hidden = true;

  function createSummary(incident) {
    const closeIncident = () =>
      confirm([...listOpenItems(state), `Close ${incident.name} for all coordinators?`].join("\n")) &&
      postJson(`${path}/close`);
    const getFileStem = () => incident.name + (search.value ? ` (only matches of ${search.value})` : "");
    const createDownloadButton = (label, format) =>
      createButton("button", label, () =>
        downloadFile(`${path}/timeline/${format}?${getQuery()}`, `${getFileStem()}.${format}`),
      );
    return createElement(
      "div.card.stack",
      {},
      createLine(createElement("h2", {}, incident.name), createStateChip(incident)),
      createElement("small", {}, describePeriod(incident)),
      createElement(
        "div.line.wrap",
        {},
        createDownloadButton("CSV", "csv"),
        createDownloadButton("Printable page", "html"),
        !incident.closed_at_s && createButton("button", "Close incident", closeIncident),
      ),
    );
  }

  async function loadEvents() {
    const [query, events] = [getQuery(), []];
    let eventCount = Infinity;
    for (let index = 0; index < pageCount && events.length < eventCount; index++) {
      const page = await (
        await sendSlowRequest(`${path}/timeline?${query}&limit=${PAGE_SIZE}&offset=${events.length}`)
      ).json();
      events.push(...page.events);
      eventCount = page.event_count;
    }
    list.dataset.empty = "No event matches.";
    renderList(list, events, createEventRow, (event) => event.time_s);
    moreButton.hidden = events.length >= eventCount;
  }

  /** The events load in the background, because the refresh loop also shows each new SOS. */
  function refreshView(incidents) {
    const matches = incidents.filter((incident) => incident.incident_id === incidentId);
    renderList(summary, matches, createSummary);
    const [key, startMs] = [JSON.stringify([String(getQuery()), pageCount, matches]), performance.now()];
    if (isLoading || (key === loadedKey && startMs < updateDueMs)) return;
    [isLoading, loadedKey] = [true, key];
    loadEvents()
      .then(
        () => "",
        (error) => `This timeline is not up to date. ${error.message}`,
      )
      .then((errorText) => {
        errorBanner.textContent = errorText;
        updateDueMs =
          startMs + Math.max(UPDATE_INTERVAL_MIN_MS, IDLE_TIME_RATIO * (performance.now() - startMs));
        isLoading = false;
        requestRefresh();
      });
  }

  const errorBanner = createElement("p.banner.warning");
  const summary = createElement("div");
  const list = createElement("div", { id: "timeline", "data-empty": "Loading…" });
  const page = createElement(
    "div.page.stack",
    {},
    summary,
    errorBanner,
    search,
    createElement("label.line", {}, privacy, "Include this coordinator's private messages"),
    createElement("div", {}, list, moreButton),
  );
  return {
    elements: [createDetailToolbar("#incidents", "Timeline"), createElement("div.scroll", {}, page)],
    refreshView,
  };
}

export function createView(selection, state) {
  const createIncidentRow = (incident) =>
    createElement(
      "a.row",
      { href: `#incidents/${incident.incident_id}`, "aria-current": incident.incident_id === selection },
      createLine(createElement("strong", {}, incident.name), createStateChip(incident)),
      createElement("small", {}, describePeriod(incident)),
    );
  const list = createElement("div", { "data-empty": "No incident has been opened." });
  const detail = selection && selection !== "new" ? createTimeline(selection, state) : createOpeningForm();
  return {
    elements: createPanes(
      createElement("a.button.primary", { href: "#incidents/new" }, "New incident"),
      [list],
      detail,
    ),
    async refreshView() {
      const { incidents } = await getJson("/incidents");
      renderList(list, incidents, createIncidentRow, (incident) => incident.incident_id);
      await detail.refreshView(incidents);
    },
  };
}
