// The form with which a coordinator forms, changes or disbands a team of the day.

import { postJson } from "./api.js";
import { createButton, createElement, createForm, createSearchInput, renderTruncatedList } from "./dom.js";
import { Draft } from "./drafts.js";
import { matchesQuery, normalizeName } from "./format.js";

/** `team` is undefined for a new one. */
export function createTeamEditor(team, state) {
  const handhelds = state.members.filter(({ role }) => role === "handheld");
  const initialAddresses = handhelds
    .filter((member) => team && member.team === team.name)
    .map(({ address }) => address);
  const name = createElement("input", { required: "", placeholder: "Team name", "aria-label": "Team name" });
  const text = createElement("textarea", { rows: 3, placeholder: "Assignment", "aria-label": "Assignment" });
  const addresses = createElement("input", { type: "hidden", value: initialAddresses.join(" ") });
  Object.assign(name, { value: team?.name ?? "", readOnly: Boolean(team) });
  text.value = team?.assignment ?? "";
  // A draft belongs to one version of the team, so that it never reverts another coordinator's change.
  const draft = new Draft(`team:${team?.name}:${team?.assigned_at_s}`, { name, text, addresses });
  const listSelected = () => addresses.value.split(" ").filter(Boolean);
  const firstAddresses = new Set(listSelected());
  const heading = createElement("h2");
  const list = createElement("div", { "data-empty": "No call sign matches." });

  function createMemberRow({ address, call_sign: callSign, team: presentTeam }) {
    const toggleMember = (event) => {
      const others = listSelected().filter((other) => other !== address);
      addresses.value = (event.currentTarget.checked ? [...others, address] : others).join(" ");
      addresses.dispatchEvent(new Event("input"));
      renderMembers();
    };
    const checkbox = createElement("input", { type: "checkbox", change: toggleMember });
    checkbox.checked = listSelected().includes(address);
    return createElement(
      "label.line",
      {},
      checkbox,
      createElement("strong", {}, callSign),
      createElement("small", {}, presentTeam),
    );
  }

  function renderMembers() {
    heading.textContent = `Members (${listSelected().length})`;
    const members = handhelds
      .filter((member) => matchesQuery(search.value, member.call_sign, member.team))
      .sort((left, right) => firstAddresses.has(right.address) - firstAddresses.has(left.address));
    renderTruncatedList(list, members, createMemberRow, (member) => member.address);
  }

  async function submitChange(path, body) {
    await postJson(path, { name: name.value, ...body });
    draft.reset(text.value);
    location.hash = "teams";
  }

  function saveTeam() {
    const existing =
      !team && handhelds.find((member) => normalizeName(member.team) === normalizeName(name.value));
    if (existing?.team && !confirm(`Replace the members and the assignment of ${existing.team}?`))
      return null;
    return submitChange("/teams", { members: listSelected(), assignment: text.value });
  }

  const disbandTeam = () =>
    confirm(`Return the members of ${team.name} to their usual teams?`) && submitChange("/teams/disband");
  const search = createSearchInput("Find a call sign", renderMembers);
  renderMembers();
  const form = createForm(
    "form.stack",
    saveTeam,
    name,
    text,
    createElement(
      "div.line.wrap",
      {},
      draft.createCancelButton("teams"),
      team?.assigned_at_s && createButton("button", "Disband", disbandTeam),
      createElement("button.primary", {}, "Save and send"),
    ),
  );
  const page = createElement(
    "div.page.stack",
    {},
    form,
    createElement("section.card.stack", {}, heading, search, list),
  );
  return { elements: [createElement("section.scroll", {}, page)], refreshView() {} };
}
