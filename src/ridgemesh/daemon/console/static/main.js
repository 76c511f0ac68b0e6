// Sign-in, routing by URL fragment (#view/selection), and the refresh loop.
//
// A view module exports `createView(selection, state)`, which returns `elements` and `refreshView()`, and
// optionally `changeSelection(selection)` and `closeView()`. Only the loop calls `refreshView`, one call at
// a time, so an older response never overwrites a newer one.

import { startAlarm } from "./alarm.js";
import { AuthenticationError, createThrottledFetch, getJson, requestRefresh, saveToken, waitForDelay } from "./api.js";
import { renderBanners } from "./banners.js";
import { createChip, createElement, createForm, renderList, updateAges } from "./dom.js";
import { watchEvents } from "./events.js";
import { countNewFailures, fetchFailures } from "./failures.js";
import { compareNames, formatName, setNodeTime } from "./format.js";
import * as groups from "./groups.js";
import { forgetEndedGuestEmergencies, listGuestEmergencies } from "./guest_emergencies.js";
import * as incidents from "./incidents.js";
import * as map from "./map.js";
import * as messages from "./messages.js";
import * as network from "./network.js";
import { renderPositionButton, startPositionUploads } from "./phone.js";
import { listNewlyOverdue } from "./overdue.js";
import * as search from "./search.js";
import * as sos from "./sos.js";
import { retryUnsavedAlerts } from "./sos_queue.js";
import * as teams from "./teams.js";
import { setHostUptime } from "./timestamps.js";
import { subtractSeenMessages } from "./unread.js";
import { renderWarnings } from "./warnings.js";

const VIEW_MODULES = new Map(Object.entries({ messages, map, search, teams, groups, incidents, network, sos }));
const POLL_INTERVAL_MS = 3000; // Pending reasons and overdue states change without an event.
const ROUTINE_IDLE_FACTOR = 30; // The idle time after a refresh, relative to its duration.
const BANNER_INTERVAL_MS = 1000; // A node that does not respond blocks the refresh loop.

const state = {};
const main = document.querySelector("main");
let route = {};
const [fetchTeams, fetchMembers] = ["/teams", "/members"].map(createThrottledFetch);

/** Move a token from the URL fragment to storage, so that it leaves the address bar. */
function importToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return false;
  saveToken(token);
  history.replaceState(null, "", "/");
  return true;
}

function showSignIn() {
  const input = createElement("input", {
    type: "password",
    required: "",
    "aria-label": "Token",
    placeholder: "Token",
  });
  const submitToken = async () => {
    saveToken(input.value);
    await getJson("/status");
    location.reload();
  };
  const form = createForm(
    "form.page.stack",
    submitToken,
    createElement("h1", {}, "Sign in"),
    createElement(
      "p",
      {},
      "Open the link that “ridgemesh console” prints, or paste the content of the node's api.token file.",
    ),
    input,
    createElement("button.primary", {}, "Sign in"),
  );
  document.querySelector("nav").hidden = true;
  main.replaceChildren(createElement("section.scroll", {}, form));
}

async function refreshMembers(hasChanged) {
  const { members, command } = await (hasChanged ? getJson("/members") : fetchMembers());
  state.members = members.sort((left, right) => compareNames(left.call_sign, right.call_sign));
  state.teamNames = new Map(members.map(({ address, team }) => [address, team]));
  state.command = command && { ...command, role: "whichever coordinator is on duty" };
}

/** The header's link state follows this request alone, so that no other failure leaves it stale. */
async function fetchStatus() {
  let linkState = ["danger", "Node not responding"];
  try {
    const status = await getJson("/status");
    setNodeTime(status.daemon.utc_s);
    setHostUptime(status.daemon);
    linkState = describeLink(status);
    return status;
  } catch (error) {
    if (error instanceof AuthenticationError) linkState = ["neutral", "Signed out"];
    throw error;
  } finally {
    renderList(document.querySelector("#link-state"), [linkState], (item) => createChip(...item));
  }
}

async function refreshState() {
  const [status, { alerts }, urgent, conversationList, teamList, failures] = await Promise.all([
    fetchStatus(),
    ...["/sos", "/urgent", "/conversations"].map(getJson),
    fetchTeams(),
    fetchFailures(),
  ]);
  await subtractSeenMessages(conversationList);
  // Members change with the roster and the teams. Only the Teams view shows when each was heard.
  const membersVersion = JSON.stringify([
    status.membership?.roster_number,
    status.membership?.certificate_count,
    teamList.teams.map((team) => [team.name, team.member_count, team.assigned_at_s]),
  ]);
  const hasChanged = membersVersion !== state.membersVersion;
  if (hasChanged || location.hash === "#teams") await refreshMembers(hasChanged);
  Object.assign(state, {
    status,
    alerts,
    urgentMessages: urgent.messages,
    conversations: conversationList.conversations,
    unreadCount: conversationList.unread_count,
    failures,
    membersVersion,
    teams: teamList.teams,
    ownAssignment: teamList.own_assignment,
    ownTeam: teamList.own_team,
    outCount: teamList.out_count,
    overduePeople: teamList.overdue_people,
    sosNames: teamList.sos_names,
    searchStartS: teamList.search_start_s,
  });
  await network.refreshFaults(status);
}

function describeLink({ custody, daemon, radio, membership }) {
  if (membership?.is_revoked) return ["danger", "Revoked"];
  if (membership?.admission?.text)
    return ["danger", membership.admission.state === "expired" ? "Expired" : "Not admitted"];
  if (!radio) return daemon.is_hub_connected ? ["success", "Connected"] : ["danger", "No hub"];
  if (!daemon.is_modem_connected) return ["danger", "No radio"];
  if (radio.has_uplink && radio.lacks_command) return ["warning", "No coordinator"];
  if (!radio.has_uplink && custody?.through) return ["warning", `Through ${custody.through}`];
  return radio.has_uplink ? ["success", "Connected"] : ["danger", "No gateway"];
}

const hasOpenAlert = () =>
  state.alerts.some((alert) => !alert.is_own && alert.state === "open") ||
  listGuestEmergencies(state).some((alert) => !alert.isSilenced);

function isAlarmActive() {
  if (!state.status) return false;
  return hasOpenAlert() || state.urgentMessages.length > 0 || listNewlyOverdue(state).length > 0;
}

function renderHeader() {
  const { status, unreadCount } = state;
  // Teams report to coordinators, so their silence means nothing to a handheld.
  const overdueCount =
    status.role === "coordinator" && state.teams.filter((team) => team.state === "overdue").length;
  forgetEndedGuestEmergencies(state);
  renderBanners(state);
  renderPositionButton(status);
  renderWarnings(status);
  document.title = `${hasOpenAlert() ? "SOS! " : ""}${unreadCount ? `(${unreadCount}) ` : ""}${formatName(status)} · ridgemesh`;
  document.querySelector("#call-sign").textContent = formatName(status);
  document.querySelector("#failed-count").textContent = countNewFailures(state.failures) || "";
  document.querySelector("#unread-count").textContent = unreadCount > 99 ? "99+" : unreadCount || "";
  document.querySelector("#overdue-count").textContent = overdueCount || "";
  document.querySelector("nav").classList.toggle("coordinator", status.role === "coordinator");
  document.querySelector("nav").hidden = false;
}

/** Show the view that the URL fragment names. */
function applyRoute() {
  const [requestedName, selection = ""] = location.hash.slice(1).split("/");
  const name = VIEW_MODULES.has(requestedName) ? requestedName : "messages";
  if (name === route.name && selection === route.selection) return;
  main.classList.toggle("has-selection", Boolean(selection));
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  let { view } = route;
  const safeSelection = selection.replace(/\W/g, ""); // Views insert it into API paths.
  if (name === route.name && view.changeSelection) {
    view.changeSelection(safeSelection);
  } else {
    view?.closeView?.();
    view = VIEW_MODULES.get(name).createView(safeSelection, state);
    main.replaceChildren(...view.elements);
  }
  route = { name, selection, view };
}

async function runRefreshLoop() {
  const errorBanner = document.querySelector("#connection-error");
  let resolveRequest, resolveRoutineRequest;
  addEventListener("refresh", () => resolveRequest());
  addEventListener("routine-refresh", () => resolveRoutineRequest());
  for (;;) {
    const requested = new Promise((resolve) => (resolveRequest = resolve));
    const routineRequested = new Promise((resolve) => (resolveRoutineRequest = resolve));
    const startMs = performance.now();
    try {
      await refreshState();
      renderHeader();
      applyRoute();
      await route.view.refreshView();
      errorBanner.textContent = "";
    } catch (error) {
      if (error instanceof AuthenticationError) return showSignIn();
      errorBanner.textContent = `This page is not up to date. ${error.message}`;
    }
    renderBanners(state);
    updateAges();
    // An equal idle time keeps a burst of events from saturating the node.
    const durationMs = performance.now() - startMs;
    await waitForDelay(Math.min(durationMs, POLL_INTERVAL_MS));
    const routineDue = Promise.all([routineRequested, waitForDelay(ROUTINE_IDLE_FACTOR * durationMs)]);
    await Promise.race([requested, routineDue, waitForDelay(POLL_INTERVAL_MS)]);
  }
}

importToken();
addEventListener("hashchange", () => {
  if (importToken()) return location.reload();
  if (state.status) applyRoute();
  requestRefresh();
});
startAlarm(isAlarmActive);
retryUnsavedAlerts();
startPositionUploads();
setInterval(() => renderBanners(state), BANNER_INTERVAL_MS);
runRefreshLoop();
watchEvents();
