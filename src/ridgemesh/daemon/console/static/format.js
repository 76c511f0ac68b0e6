// Text for times, names and message content.

let clockOffsetS = 0;

/** Measure ages against the node's clock, which also stamps the messages. */
export function setNodeTime(timeS) {
  clockOffsetS = timeS - Date.now() / 1000;
}

export function getNodeTimeS() {
  return Date.now() / 1000 + clockOffsetS;
}

export function getAgeS(timeS) {
  return getNodeTimeS() - timeS;
}

export function formatAge(timeS) {
  const minutes = Math.floor(getAgeS(timeS) / 60);
  if (minutes < 1) return "just now";
  if (minutes < 120) return `${minutes} min ago`;
  return minutes < 2880 ? `${Math.floor(minutes / 60)} h ago` : `${Math.floor(minutes / 1440)} days ago`;
}

const TIME_OPTIONS = { hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
const timeFormat = new Intl.DateTimeFormat([], TIME_OPTIONS);
const dateTimeFormat = new Intl.DateTimeFormat([], { ...TIME_OPTIONS, month: "short", day: "numeric" });

export function formatTime(timeS) {
  const date = new Date(timeS * 1000);
  if (Number.isNaN(date.getTime())) return "invalid time"; // A sender chooses its message's creation time.
  return (date.toDateString() === new Date().toDateString() ? timeFormat : dateTimeFormat).format(date);
}

export function getAddress(record) {
  return record.address ?? record.sender ?? record.recipient;
}

export function formatName(record) {
  return record.call_sign ?? `Outsider ${getAddress(record).slice(0, 12)}`;
}

/** Name the author of an inbox message from command, and say if a message is private. */
export function formatSender(message) {
  const detail = message.sent_by ?? (message.is_private && "private");
  return formatName(message) + (detail ? ` (${detail})` : "");
}

export const compareNames = new Intl.Collator([], { numeric: true }).compare;

export function normalizeName(name) {
  return (name ?? "")
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\s_\p{Mark}-]/gu, "");
}

/** Return whether one of `names` contains `query`, ignoring letter case, accents and separators. */
export function matchesQuery(query, ...names) {
  return !query || names.some((name) => normalizeName(name).includes(normalizeName(query)));
}

export function formatGroupTitle(isCallout, team) {
  return `${isCallout ? "Call-out" : "Message"} to ${team ?? "everyone"}`;
}

export const isRollCall = (message) => message?.text === "Roll call";

export const MARKER_LABELS = { clue: "Clue", hazard: "Hazard", waypoint: "Waypoint" };

const NOTICE_LABELS = {
  sos: "SOS",
  sos_ack: "SOS acknowledgement",
  sos_cancel: "SOS cancellation",
  sos_close: "SOS closed",
  sos_open: "SOS open again",
  marker_removal: "Marker removed",
};

/** Return the label that distinguishes `message` from a routine text, or null. */
export function formatLabel(message) {
  const { notice } = message;
  if (message.marker_kind) return MARKER_LABELS[message.marker_kind];
  if (notice?.kind === "callout" && isRollCall(message)) return "Roll call";
  if (message.answer) return "Call-out answer";
  if (notice?.kind === "team")
    return notice.team ? `Assigned to team ${notice.team}` : "Released from the team of the day";
  if (notice) return NOTICE_LABELS[notice.kind] ?? formatGroupTitle(notice.kind === "callout", notice.team);
  if (message.is_emergency) return "Emergency";
  if (message.is_point_of_interest) return "Point of interest";
  return message.location ? "Position report" : null;
}
