// The Teams view: each team's assignment and when each member was last heard, overdue teams first.

import {
  createAge,
  createChip,
  createElement,
  createLine,
  createSearchInput,
  renderList,
  renderTruncatedList,
} from "./dom.js";
import { compareNames, matchesQuery } from "./format.js";
import { createTeamEditor } from "./team_editor.js";

const STATES = {
  overdue: { rank: 0, tone: "danger", label: "Overdue" },
  called_out: { rank: 1, tone: "warning", label: "Called out" },
  active: { rank: 2, tone: "success", label: "In contact" },
  inactive: { rank: 3, tone: "neutral", label: "Inactive" },
};
const ASSIGNMENT_CHIPS = {
  pending: ["warning", "Assignment pending"],
  failed: ["danger", "Assignment failed"],
  outdated: ["danger", "Has an older assignment"],
};

/** A selection consists of word characters, and a team's name may have any. */
const encodeName = (name) => `team_${[...new TextEncoder().encode(name)].join("_")}`;

/** Members report to command, so their silence means nothing to a handheld. */
function describeContact({ heard_at_s: heardAtS }, isCoordinator) {
  return heardAtS ? ["Last heard ", createAge(heardAtS)] : isCoordinator ? ["Never heard"] : [];
}

function createReachChip({ call_sign: callSign, reach }, hasName) {
  if (!reach) return null;
  const text = reach.isInRange ? `Reached only through ${reach.through}` : `Out of range; met by ${reach.through}`;
  return createChip("warning", hasName ? `${callSign}: ${text}` : text);
}

function createMemberRow(member, isCoordinator) {
  const assignmentChip = ASSIGNMENT_CHIPS[member.assignment_status];
  return createElement(
    "div.row",
    {},
    createLine(
      createElement("strong", {}, member.call_sign),
      createElement("a.button", { href: `#map/${member.address}` }, "Map"),
      createElement("a.button", { href: `#messages/${member.address}` }, "Message"),
    ),
    createElement(
      "div.line.wrap",
      {},
      createElement("small", {}, ...describeContact(member, isCoordinator)),
      member.has_sos && createChip("danger", "SOS"),
      isCoordinator && member.state === "overdue" && createChip("warning", "Silent"),
      createReachChip(member, false),
      assignmentChip && createChip(...assignmentChip),
      ...member.concurrent_teams.map((name) => createChip("danger", `Also ordered to ${name || "its usual team"}`)),
    ),
  );
}

function createSummary(team, isCoordinator) {
  const { tone, label } = STATES[team.state];
  const untoldCount = team.members.filter((member) => member.assignment_status in ASSIGNMENT_CHIPS).length;
  const sosNames = team.members.filter((member) => member.has_sos).map((member) => member.call_sign);
  const count = team.member_count + Boolean(team.ownCallSign); // The node counts only the others.
  const hasConflict = team.concurrent_assignments.length || team.members.some((m) => m.concurrent_teams.length);
  const memberCount = `${count} member${count === 1 ? "" : "s"}`;
  const contact = describeContact(team, isCoordinator);
  return createElement(
    "summary",
    {},
    createLine(createElement("h2", {}, team.name), isCoordinator ? createChip(tone, label) : team.ownCallSign && createChip("info", "Your team")),
    createElement("p.text", {}, team.assignment),
    ...team.concurrent_assignments.map(({ assignment, sent_by: author }) =>
      createElement("p.text", {}, `Not in force, from ${author ?? "another coordinator"}: ${assignment}`),
    ),
    createElement("small", {}, ...contact, `${contact.length ? " · " : ""}${memberCount} ›`),
    createElement(
      "div.line.wrap.notes",
      {},
      ...sosNames.map((name) => createChip("danger", `SOS from ${name}`)),
      isCoordinator &&
        team.state === "active" &&
        team.overdue_member_count &&
        createChip("warning", `${team.overdue_member_count} silent`),
      ...team.members.map((member) => createReachChip(member, true)),
      hasConflict && createChip("danger", "Conflicting orders: save the team to settle them"),
      untoldCount && createChip("warning", `${untoldCount} not told yet`),
    ),
  );
}

function createOwnTeamCard({ notice, text, created_at_s: createdAtS }) {
  return createElement(
    "div.card.stack.info",
    { id: "own-team" },
    createLine(
      createElement("h2", {}, `Your team: ${notice.team}`),
      createElement("small", {}, createAge(createdAtS)),
    ),
    createElement("p.text", {}, text),
  );
}

function createTeamList(state) {
  const isCoordinator = state.status.role === "coordinator";
  const expandedNames = new Map();

  function createTeamCard(team) {
    const toggle = (event) => expandedNames.set(team.name, event.currentTarget.open);
    const editLink = createElement(
      "a.button",
      { href: `#teams/${encodeName(team.name)}` },
      "Change members or assignment",
    );
    const card = createElement(
      "details.card",
      { toggle },
      createSummary(team, isCoordinator),
      team.ownCallSign && createElement("div.row", {}, createElement("strong", {}, `${team.ownCallSign} (you)`)),
      ...team.members.map((member) => createMemberRow(member, isCoordinator)),
      isCoordinator && team.members[0]?.team && createElement("div.stack", {}, editLink),
    );
    card.open = expandedNames.get(team.name);
    return card;
  }

  function refreshView() {
    const membersByTeam = new Map();
    const reaches = new Map(
      (state.status.messages.reached_through_handhelds ?? []).map((record) => [
        record.call_sign,
        { through: record.through, isInRange: record.is_in_range },
      ]),
    );
    for (const handheld of state.members.filter(({ role }) => role === "handheld")) {
      const member = { ...handheld, reach: reaches.get(handheld.call_sign) };
      const name = member.team || member.call_sign;
      membersByTeam.set(name, [...(membersByTeam.get(name) ?? []), member]);
    }
    const getRank = (team) => (isCoordinator ? STATES[team.state].rank : Number(!team.ownCallSign));
    const teams = state.teams
      .map((team) => ({
        ...team,
        members: (membersByTeam.get(team.name) ?? []).filter((member) => !member.team === team.is_call_sign),
        ownCallSign: team.name === state.ownTeam && state.status.call_sign,
      }))
      .filter((team) =>
        matchesQuery(search.value, team.name, ...team.members.map((member) => member.call_sign)),
      )
      .sort(
        (left, right) =>
          getRank(left) - getRank(right) ||
          !left.assigned_at_s - !right.assigned_at_s ||
          compareNames(left.name, right.name),
      );
    renderList(ownTeam, [state.ownAssignment].filter(Boolean), createOwnTeamCard);
    renderTruncatedList(list, teams, createTeamCard, (team) => team.name);
  }

  const ownTeam = createElement("div.cards.notes");
  const list = createElement("div.cards", { "data-empty": "No teams." });
  const search = createSearchInput("Find a team or call sign", refreshView);
  const newLink = isCoordinator && createElement("a.button.primary", { href: "#teams/new" }, "New team");
  const toolbar = createElement("div.toolbar", {}, search, newLink);
  return {
    elements: [createElement("section.pane", {}, toolbar, createElement("div.scroll", {}, ownTeam, list))],
    refreshView,
  };
}

export function createView(selection, state) {
  const team = state.teams.find(({ name }) => encodeName(name) === selection);
  return team || selection === "new" ? createTeamEditor(team, state) : createTeamList(state);
}
