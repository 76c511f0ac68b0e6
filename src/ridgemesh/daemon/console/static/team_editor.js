// The form with which a coordinator forms, changes or disbands a team of the day.

import { getJson } from "./api.js";
import { createButton, createElement, createForm, createSearchInput, renderTruncatedList } from "./dom.js";
import { Draft } from "./drafts.js";
import { matchesQuery } from "./format.js";

const listAddresses = (members, team) =>
  members.filter((member) => member.role === "handheld" && member.team === team?.name).map(({ address }) => address);

/** The node's comparison of names. Unlike a search, it keeps accents and the boundaries of words. */
const foldName = (name) => name.normalize("NFKC").toLowerCase().toUpperCase().replace(/[\s_-]+/g, " ").trim();

/** Return the team `name` as the node has it now, with its members' `addresses`, or undefined. */
async function fetchTeam(name) {
  const [{ teams }, { members }] = await Promise.all(["/teams", "/members"].map(getJson));
  return teams
    .filter((team) => foldName(team.name) === foldName(name))
    .sort((left, right) => (right.name === name) - (left.name === name))
    .map((team) => ({ ...team, addresses: listAddresses(members, team) }))
    .find((team) => team.addresses.length);
}

/** `team` is undefined for a new one. */
export function createTeamEditor(team, state) {
  const handhelds = state.members.filter(({ role }) => role === "handheld");
  const initialAddresses = listAddresses(handhelds, team);
  const name = createElement("input", { required: "", placeholder: "Team name", "aria-label": "Team name" });
  const text = createElement("textarea", { rows: 3, placeholder: "Assignment", "aria-label": "Assignment" });
  // Maps an address to its checkbox's state, only if edited. Members can move while `assigned_at_s` is unchanged.
  const memberEdits = createElement("input", { type: "hidden", value: "{}" });
  Object.assign(name, { value: team?.name ?? "", readOnly: Boolean(team) });
  text.value = team?.assignment ?? "";
  const initialAssignment = text.value; // The control normalizes line breaks.
  // A draft belongs to one version of the team, so that it never reverts another coordinator's change.
  const draft = new Draft(`team:${team?.name}:${team?.assigned_at_s}`, { name, text, memberEdits });
  const listSelected = () => {
    const edits = JSON.parse(memberEdits.value);
    return [...new Set([...initialAddresses, ...Object.keys(edits)])].filter((address) => edits[address] ?? true);
  };
  const firstAddresses = new Set(listSelected());
  const heading = createElement("h2");
  const list = createElement("div", { "data-empty": "No call sign matches." });

  function createMemberRow({ address, call_sign: callSign, team: presentTeam }) {
    const toggleMember = (event) => {
      const edits = { ...JSON.parse(memberEdits.value), [address]: event.currentTarget.checked };
      if (edits[address] === initialAddresses.includes(address)) delete edits[address];
      memberEdits.value = JSON.stringify(edits);
      memberEdits.dispatchEvent(new Event("input"));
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
    await draft.postRequest(path, { name: name.value, ...body });
    if (form.isConnected) location.hash = "teams"; // The user may have left during a slow request.
  }

  /** Apply only this form's edits, because another coordinator may have changed the team since it opened. */
  async function saveTeam() {
    const current = await fetchTeam(name.value);
    const [selected, assignment] = [listSelected(), text.value];
    const submitAll = () => submitChange("/teams", { members: selected, assignment });
    if (!team)
      return (!current || confirm(`Replace the members and the assignment of ${current.name}?`)) && submitAll();
    if (!current || (team.assigned_at_s && !current.assigned_at_s))
      return confirm(`${team.name} was disbanded while this form was open. Form it again?`) && submitAll();
    const isEdited = assignment !== initialAssignment;
    const hasConflict = isEdited && ![team.assignment, assignment].includes(current.assignment);
    if (hasConflict && !confirm(`The assignment has changed to “${current.assignment}”. Replace it with yours?`))
      return null;
    const members = [
      ...current.addresses.filter((address) => selected.includes(address) || !initialAddresses.includes(address)),
      ...selected.filter((address) => !initialAddresses.includes(address) && !current.addresses.includes(address)),
    ];
    return submitChange("/teams", { members, ...(isEdited && { assignment }) });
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
