// The Call-outs view: sent and received messages to a team or to everyone, and the members whose proof is missing.

import { createAnswerButtons, createAnswerChip, formatTally } from "./answers.js";
import { getJson, postJson, requestRefresh } from "./api.js";
import { getReplyRoute } from "./conversations.js";
import { createDeliveryRow, createDeliveryState, createResendButton } from "./delivery.js";
import {
  createAge,
  createButton,
  createChip,
  createDetailToolbar,
  createElement,
  createForm,
  createLine,
  createPanes,
  createSearchInput,
  renderList,
  renderTruncatedList,
} from "./dom.js";
import { Draft } from "./drafts.js";
import {
  compareNames,
  formatGroupTitle,
  formatLabel,
  formatName,
  formatSender,
  formatTime,
  isRollCall, matchesQuery,
} from "./format.js";

const PAGE_SIZE = 20;
const RECEIVED_PREFIX = "received_";
const CATEGORY_TITLES = {
  coming: "Coming",
  missing: "Missing",
  deferred: "Confirmation not due yet",
  standby: "Not confirmed yet",
  reached: "Reached",
  unavailable: "Not available",
};

function getCategory(delivery) {
  if (delivery.answer) return delivery.answer.is_coming ? "coming" : "unavailable";
  if (delivery.proven_at_s) return "reached";
  if (delivery.pending_reason === "standby") return "standby"; // Only its sender knows when the proof is due.
  return delivery.pending_reason === "proof_deferred" ? "deferred" : "missing";
}

/** Return the label and the value of each choice of recipients. */
function listTargets(members) {
  const teamSizes = new Map();
  for (const { team } of members) if (team) teamSizes.set(team, (teamSizes.get(team) ?? 0) + 1);
  const teams = [...teamSizes.keys()].sort(compareNames);
  return [
    ["Choose the recipients", ""],
    [`Everyone (${members.length})`, JSON.stringify({ is_to_everyone: true })],
    ...teams.map((team) => [`${team} (${teamSizes.get(team)})`, JSON.stringify({ team })]),
  ];
}

function createComposer(state) {
  const target = createElement("select", { required: "", "aria-label": "Recipients" });
  const renderTargets = () => {
    const { value } = target;
    renderList(target, listTargets(state.members), (item) => new Option(...item));
    if (target.value !== value) target.value = value;
  };
  renderTargets();
  const text = createElement("textarea", {
    rows: 4,
    required: "",
    placeholder: "Message",
    "aria-label": "Message",
  });
  const callout = createElement("input", { type: "checkbox", checked: "" });
  const draft = new Draft("group", { text, target, callout });
  const submitMessage = async () => {
    if (!text.value.trim()) throw new Error("The message is blank.");
    const group = await draft.submit("/groups", {
      ...JSON.parse(target.value),
      text: text.value,
      is_callout: callout.checked,
    });
    location.hash = `groups/${group.notice_id}`;
  };
  const form = createForm(
    "form.page.stack",
    submitMessage,
    target,
    text,
    createElement("label.line", {}, callout, "Call-out: alert each member until it is read"),
    createElement("button.primary", {}, "Send"),
  );
  return {
    elements: [createDetailToolbar("#groups", "New call-out"), createElement("div.scroll", {}, form)],
    refreshView: renderTargets,
  };
}

function createSummary({ group, addedCount, failedCount, isRecipient }) {
  const resendMessage = () => postJson(`/groups/${group.notice_id}/resend`);
  return createElement(
    "div.card.stack",
    {},
    createLine(
      createElement("h2", {}, formatGroupTitle(group.is_callout, group.team)),
      createElement("small", {}, formatTime(group.created_at_s)),
    ),
    createElement("p.text", {}, group.text),
    createElement("progress", { value: group.proven_count, max: group.member_count }),
    createElement("strong", {}, `Reached ${group.proven_count} of ${group.member_count}`),
    group.is_callout &&
      createElement("strong", { id: "tally" }, formatTally(group, group.member_count + addedCount)),
    group.is_callout && isRecipient && createAnswerButtons(group),
    group.sent_by && createElement("small", {}, `Sent by ${group.sent_by}`),
    failedCount > 1 && createButton("button.primary", `Resend to all ${failedCount} failed`, resendMessage),
  );
}

function createRecipientRow(delivery) {
  if (!delivery.answer) return createDeliveryRow(delivery);
  const name = createElement("strong", {}, formatName(delivery));
  return createElement("div.row", {}, createLine(name, createAnswerChip(delivery.answer, delivery.callout)));
}

function createDeliveryCard(id, title, state) {
  const [heading, rows] = [createElement("h2"), createElement("div")];
  const element = createElement("section.card.stack", { id, hidden: "" }, heading, rows);
  const renderDeliveries = (allDeliveries, query) => {
    const deliveries = allDeliveries.filter((delivery) => getCategory(delivery) === id);
    element.hidden = !deliveries.length;
    heading.textContent = `${title} (${deliveries.length})`;
    renderTruncatedList(
      rows,
      deliveries.filter((item) => matchesQuery(query, formatName(item), state.teamNames.get(item.address))),
      createRecipientRow,
      (delivery) => delivery.address,
    );
  };
  return { element, renderDeliveries };
}

function createProgress(noticeId, state) {
  let deliveries = [];
  const summary = createElement("div");
  const cards = Object.entries(CATEGORY_TITLES).map(([id, title]) => createDeliveryCard(id, title, state));
  const renderCards = () => cards.forEach((card) => card.renderDeliveries(deliveries, search.value));
  const search = createSearchInput("Find a call sign", renderCards);
  const page = createElement("div.page.stack", {}, summary, search, ...cards.map((card) => card.element));
  return {
    elements: [createDetailToolbar("#groups", "Delivery"), createElement("div.scroll", {}, page)],
    async refreshView() {
      const { deliveries: records, answers, ...group } = await getJson(`/groups/${noticeId}`);
      const answersByAddress = new Map(answers.map((answer) => [answer.address, answer]));
      const getArrivalS = ({ answer }) => answer?.arrives_at_s ?? 0;
      const recipients = new Set(records.map(({ address }) => address));
      const addedMembers = answers.filter(({ address }) => !recipients.has(address)); // They have no copy.
      deliveries = [...records, ...addedMembers]
        .map((record) => ({
          ...record,
          answer: answersByAddress.get(record.address),
          callout: { text: group.text },
        }))
        .sort(
          (left, right) =>
            getArrivalS(left) - getArrivalS(right) || compareNames(formatName(left), formatName(right)),
        );
      const failedCount = deliveries.filter(
        (delivery) => delivery.status === "failed" && !delivery.proven_at_s,
      ).length;
      const isRecipient = records.some(({ address }) => address === state.status.address);
      const addedCount = addedMembers.length;
      renderList(summary, [{ group, addedCount, failedCount, isRecipient }], createSummary);
      renderCards();
    },
  };
}

function createOwnAnswer(message, callout) {
  const parts = [
    createAnswerChip(message.answer, callout),
    ...createDeliveryState(message),
    createResendButton(message),
  ];
  return createElement("div.line.wrap", { id: "own-answer" }, "Your answer:", ...parts);
}

function createReceivedDetail(noticeId) {
  const page = createElement("div.page.stack");
  const createCard = (message) =>
    createElement(
      "div.card.stack",
      {},
      createLine(
        createElement("h2", {}, `${formatLabel(message)} from ${formatSender(message)}`),
        createElement("small", {}, formatTime(message.created_at_s)),
      ),
      createElement("p.text", {}, message.text),
      message.own_answer && createOwnAnswer(message.own_answer, message),
      message.notice.kind === "callout" && createAnswerButtons(message),
      createElement("a.button", { href: `#${getReplyRoute(message)}` }, "Reply"),
    );
  return {
    elements: [createDetailToolbar("#groups", "Received"), createElement("div.scroll", {}, page)],
    async refreshView() {
      renderList(page, [await getJson(`/received-groups/${noticeId}`)], createCard);
    },
  };
}

function describeGroup(group) {
  if (group.own_answer) return [formatLabel(group), createAnswerChip(group.own_answer.answer, group)];
  if (group.notice)
    return [formatLabel(group), createChip("info", `From ${group.sent_by ?? formatName(group)}`)];
  const missingCount = group.member_count - group.proven_count;
  return [
    formatGroupTitle(group.is_callout, group.team),
    group.coming_count && createChip("info", `${group.coming_count} ${isRollCall(group) ? "present" : "coming"}`),
    missingCount
      ? createChip("warning", `${missingCount} unconfirmed`)
      : createChip("success", "All reached"),
  ];
}

const getGroupKey = (group) => (group.notice ? RECEIVED_PREFIX + group.notice.notice_id : group.notice_id);

function createGroupRow(group, selection) {
  const key = getGroupKey(group);
  const [title, ...chips] = describeGroup(group);
  return createElement(
    "a.row",
    { href: `#groups/${key}`, "aria-current": key === selection },
    createLine(createElement("strong", {}, title), createElement("small", {}, createAge(group.created_at_s))),
    createLine(createElement("p.preview", {}, group.text), ...chips),
  );
}

let pageCount = 1; // Outlives a view, so that selecting an old message keeps it in the list.

async function fetchPages(path, fieldName) {
  const items = [];
  for (let index = 0; index < pageCount && items.length === index * PAGE_SIZE; index++) {
    items.push(...(await getJson(`${path}?limit=${PAGE_SIZE}&offset=${items.length}`))[fieldName]);
  }
  return items;
}

/** Return sent and received messages, newest first. A coordinator can have another one's in both lists. */
async function fetchGroups() {
  const [sent, received] = await Promise.all([
    fetchPages("/groups", "groups"),
    fetchPages("/received-groups", "messages"),
  ]);
  const sentIds = new Set(sent.map((group) => group.notice_id));
  return [...sent, ...received.filter(({ notice }) => !sentIds.has(notice.notice_id))]
    .sort((left, right) => right.created_at_s - left.created_at_s)
    .slice(0, pageCount * PAGE_SIZE);
}

function createDetail(selection, state) {
  if (selection.startsWith(RECEIVED_PREFIX))
    return createReceivedDetail(selection.slice(RECEIVED_PREFIX.length));
  return selection && selection !== "new" ? createProgress(selection, state) : createComposer(state);
}

export function createView(selection, state) {
  const list = createElement("div", { "data-empty": "Nothing sent or received yet." });
  const newLink = createElement("a.button.primary", { href: "#groups/new" }, "New call-out or team message");
  const detail = createDetail(selection, state);
  const olderButton = createButton("button.more", "Show older", () => {
    pageCount++;
    requestRefresh();
  });
  olderButton.hidden = true;
  return {
    elements: createPanes(newLink, [list, olderButton], detail),
    async refreshView() {
      const [groups] = await Promise.all([fetchGroups(), detail.refreshView()]);
      olderButton.hidden = groups.length < pageCount * PAGE_SIZE;
      renderList(list, groups, (group) => createGroupRow(group, selection), getGroupKey);
    },
  };
}
