// Conversations and the keys by which routes name them. What a member and one named coordinator exchange is
// a private conversation, apart from the one with command.

import { createElement } from "./dom.js";
import { formatName } from "./format.js";

const PRIVATE_PREFIX = "private_";

export function getConversationKey({ address, is_private: isPrivate }) {
  return isPrivate ? PRIVATE_PREFIX + address : address;
}

/** Return the route to the conversation that holds the inbox message `message`. */
export function getReplyRoute({ sender, is_to_command: isToCommand, author }) {
  return `messages/${getConversationKey({ address: sender, is_private: !isToCommand && !author })}`;
}

/** Return the peer's record with `key`, `title` and `is_private`. An empty `key` selects command. */
export function getConversation(key, state) {
  if (!key) return { key, is_private: false, title: "command" };
  const address = key.replace(PRIVATE_PREFIX, "");
  const peers = [state.command, ...state.members, ...state.conversations];
  const peer = peers.find((item) => item?.address === address) ?? { address };
  const isMember = Boolean(peer.call_sign) && address !== state.command?.address;
  // A revoked coordinator is not among the members, but its conversation says that it is private.
  const isPrivate =
    state.status.role === "coordinator"
      ? isMember && key !== address
      : peer.role === "coordinator" || Boolean(peer.is_private);
  const conversation = { ...peer, is_private: isPrivate, isMember };
  const title = formatName(peer) + (isPrivate ? " (private)" : "");
  return { ...conversation, key: getConversationKey(conversation), title };
}

function describeAudience({ address, call_sign: callSign, is_private: isPrivate, isMember }, state) {
  if (state.status.role !== "coordinator") {
    const text = `Private: reaches only ${callSign}, who may be off duty.`;
    return isPrivate && [text, "Write to command", state.command?.address];
  }
  if (isPrivate) return ["Private: the other coordinators do not see this.", "Shared", address];
  return isMember && ["All coordinators see this.", "Private", PRIVATE_PREFIX + address];
}

/** Return a bar that says who reads the conversation and links to the other one, or false. */
export function createAudienceBar(conversation, state) {
  const [text, label, otherKey] = describeAudience(conversation, state) || [];
  return (
    text &&
    createElement(
      `div.audience.line.${conversation.is_private ? "warning" : "neutral"}`,
      {},
      createElement("p", {}, text),
      otherKey && createElement("a", { href: `#messages/${otherKey}` }, `${label} ›`),
    )
  );
}
