// The Teams view: when this node last heard from each team, overdue teams first.

import {
  createAge,
  createChip,
  createElement,
  createLine,
  createSearchInput,
  renderTruncatedList,
} from "./dom.js";
import { compareNames, matchesQuery } from "./format.js";

const STATES = {
  overdue: { rank: 0, tone: "danger", label: "Overdue" },
  active: { rank: 1, tone: "success", label: "In contact" },
  inactive: { rank: 2, tone: "neutral", label: "Inactive" },
};

function createMemberRow(member) {
  return createElement(
    "div.row",
    {},
    createLine(
      createElement("strong", {}, member.call_sign),
      createElement("a.button", { href: `#map/${member.address}` }, "Map"),
      createElement("a.button", { href: `#messages/${member.address}` }, "Message"),
    ),
  );
}

export function createView(selection, state) {
  const membersByTeam = new Map();
  for (const member of state.members.filter(({ role }) => role === "handheld")) {
    const name = member.team || member.call_sign;
    membersByTeam.set(name, [...(membersByTeam.get(name) ?? []), member]);
  }
  const listMembers = (team) => membersByTeam.get(team.name) ?? [];
  const expandedNames = new Map();

  function createTeamCard(team) {
    const { tone, label } = STATES[team.state];
    const lastContact = team.heard_at_s ? ["Last heard ", createAge(team.heard_at_s)] : ["Never heard"];
    const summary = createElement(
      "summary",
      {},
      createLine(createElement("h2", {}, team.name), createChip(tone, label)),
      createElement(
        "small",
        {},
        ...lastContact,
        ` · ${team.member_count} member${team.member_count === 1 ? "" : "s"} ›`,
      ),
    );
    const toggle = () => expandedNames.set(team.name, card.open);
    const card = createElement(
      "details.card",
      { toggle },
      summary,
      ...listMembers(team).map(createMemberRow),
    );
    card.open = expandedNames.get(team.name);
    return card;
  }

  function refreshView() {
    const teams = state.teams
      .filter((team) =>
        matchesQuery(search.value, team.name, ...listMembers(team).map((member) => member.call_sign)),
      )
      .sort(
        (left, right) =>
          STATES[left.state].rank - STATES[right.state].rank || compareNames(left.name, right.name),
      );
    renderTruncatedList(list, teams, createTeamCard);
  }

  const list = createElement("div.cards", { "data-empty": "No teams." });
  const search = createSearchInput("Find a team or call sign", refreshView);
  const toolbar = createElement("div.toolbar", {}, search);
  return {
    elements: [createElement("section.pane", {}, toolbar, createElement("div.scroll", {}, list))],
    refreshView,
  };
}
