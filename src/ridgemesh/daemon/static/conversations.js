// The keys by which routes name conversations.

import { formatName } from "./format.js";

/** Return the `key`, `address` and `title` of a conversation. An empty `key` selects command. */
export function getConversation(key, state) {
  const address = key || (state.command?.address ?? "command");
  const peer = [state.command, ...state.members, ...state.conversations].find(
    (item) => item?.address === address,
  );
  return { key: address, address, title: key ? formatName(peer ?? { address }) : "command" };
}
