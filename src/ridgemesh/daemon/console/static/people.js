// Who has each handheld, who is still out, and the roll call.

import { getJson, postJson } from "./api.js";
import {
  createAge,
  createButton,
  createChip,
  createElement,
  createForm,
  createLine,
  createSearchInput,
  renderList,
  renderTruncatedList,
} from "./dom.js";
import { Draft, generateKey } from "./drafts.js";
import { compareNames, formatTime, matchesQuery } from "./format.js";

// By status: its rank in the list, its tone and label, and the statuses that can follow it.
const STATUSES = {
  deployed: [1, "info", "Deployed", ["returning", "signed_in", "signed_out"]],
  returning: [1, "info", "Returning", ["deployed", "signed_in", "signed_out"]],
  signed_in: [2, "success", "At base", ["deployed", "signed_out"]],
  signed_out: [3, "neutral", "Signed out", ["signed_in"]],
};
const ACTION_LABELS = { deployed: "Deploy", returning: "Returning", signed_in: "Back at base", signed_out: "Sign out" };
const ROLL_CALL_CHIPS = {
  present: ["success", "Answered the roll call"],
  no_answer: ["danger", "Has the roll call, no answer"],
  not_reached: ["warning", "Roll call has not arrived"],
};

export const formatPerson = ({ name, call_sign: callSign }) => (name ? `${name} (${callSign})` : callSign);

const isOut = (person) => STATUSES[person.status][0] === 1;

function createPersonRow(person) {
  const [, tone, label, nextStatuses] = STATUSES[person.status];
  const createAction = (status) =>
    createButton("button", person.status === "signed_out" ? "Sign in again" : ACTION_LABELS[status], () => {
      const isConfirmed = status !== "signed_out" || !isOut(person) || confirm(`Is ${formatPerson(person)} back?`);
      return isConfirmed && postJson("/people", { members: [person.address], status });
    });
  const rollCallChip = person.status !== "signed_out" && ROLL_CALL_CHIPS[person.roll_call];
  return createElement(
    "div.card.stack.person",
    {},
    createLine(createElement("h2", {}, formatPerson(person)), createChip(...(person.is_overdue ? ["danger", "Overdue"] : [tone, label]))),
    createElement(
      "small",
      {},
      [person.team, `${label} since ${formatTime(person.changed_at_s)}${person.is_self_reported ? ", by own report" : ""}`, person.contact]
        .filter(Boolean)
        .join(" · "),
      ...(person.heard_at_s ? [" · last heard ", createAge(person.heard_at_s)] : [" · never heard"]),
    ),
    rollCallChip && createLine(createChip(...rollCallChip)),
    createElement("div.line.wrap", {}, ...(person.name || isOut(person) ? nextStatuses.map(createAction) : [])),
  );
}

function createSignInForm(state) {
  const createInput = (label, attributes) => createElement("input", { placeholder: label, "aria-label": label, ...attributes });
  const text = createInput("Name", { required: "", maxlength: 80 });
  const radio = createInput("Radio", { required: "", list: "handhelds" });
  const contact = createInput("Phone", { maxlength: 80 });
  const draft = new Draft("sign-in", { text, radio, contact });
  const signIn = async () => {
    const holder = (await getJson("/people")).people.find(
      (person) => person.status === "signed_in" && person.call_sign.toLowerCase() === radio.value.trim().toLowerCase(),
    );
    if (holder && !confirm(`${holder.name} is signed in with that radio. Replace the name?`)) return;
    await draft.postRequest("/people", { members: [radio.value], name: text.value, contact: contact.value });
    text.focus();
  };
  const options = state.members.filter(({ role }) => role === "handheld").map((member) => new Option(member.team, member.call_sign));
  const list = createElement("datalist", { id: "handhelds" }, ...options);
  return createForm("form.fields", signIn, text, radio, contact, list, createElement("button.primary", {}, "Sign in"));
}

export function createPeopleView(state) {
  let response = { people: [] };
  let rollCallKey = generateKey();
  const startRollCall = async () => {
    if (!confirm("Sound an alarm on the radio of everyone who is signed in, and ask for an answer?")) return;
    await postJson("/roll-calls", { idempotency_key: rollCallKey });
    rollCallKey = generateKey();
  };

  function createSummary({ outCount, baseCount, overdueCount, calledCount, answeredCount, rollCallAtS }) {
    return createElement(
      "div.line.wrap",
      { id: "people-summary" },
      createElement("h2", {}, `${outCount} still out · ${baseCount} at base`),
      overdueCount && createChip("danger", `${overdueCount} overdue`),
      calledCount &&
        createChip(
          answeredCount < calledCount ? "warning" : "success",
          `Roll call ${formatTime(rollCallAtS)}: ${answeredCount} of ${calledCount} answered`,
        ),
      createButton("button", "Roll call", startRollCall),
    );
  }

  /** The buttons for a whole team, once the search matches only one. */
  function createTeamBar(team) {
    const createAction = (status) => createButton("button", ACTION_LABELS[status], () => postJson("/people", { team, status }));
    return createElement("div.line.wrap", {}, createElement("strong", {}, `All of ${team}`), ...["deployed", "returning", "signed_in"].map(createAction));
  }

  function renderPeople() {
    const present = response.people.filter((person) => person.status !== "signed_out");
    const count = (predicate) => present.filter(predicate).length;
    const counts = {
      outCount: count(isOut),
      baseCount: count((person) => !isOut(person)),
      overdueCount: count((person) => person.is_overdue),
      calledCount: count((person) => person.roll_call),
      answeredCount: count((person) => person.roll_call === "present"),
      rollCallAtS: response.roll_call_at_s,
    };
    renderList(summary, [counts], createSummary);
    const getRank = (person) => (person.is_overdue ? 0 : STATUSES[person.status][0] + (person.roll_call === "present") / 2);
    const people = response.people
      .filter((person) => matchesQuery(search.value, person.name, person.call_sign, person.team))
      .sort((left, right) => getRank(left) - getRank(right) || compareNames(left.call_sign, right.call_sign));
    const teams = [...new Set(people.map((person) => person.team))];
    renderList(teamBar, search.value && teams.length === 1 ? teams.filter(Boolean) : [], createTeamBar);
    list.dataset.empty = search.value ? "Nobody matches." : "Nobody has signed in.";
    renderTruncatedList(list, people, createPersonRow, (person) => person.address);
  }

  const [summary, teamBar, list] = [createElement("div"), createElement("div.notes"), createElement("div.cards")];
  const search = createSearchInput("Find a person, radio or team", renderPeople);
  const header = createElement("div.stack.people-header", {}, summary, createSignInForm(state), search, teamBar);
  return {
    element: createElement("div.scroll", {}, header, list),
    async refreshView() {
      response = await getJson("/people");
      renderPeople();
    },
  };
}
