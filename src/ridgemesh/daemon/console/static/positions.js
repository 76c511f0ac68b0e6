// Each member's newest position. The page keeps them, and as a rule fetches only those that have changed.

import { getJson } from "./api.js";

// A roster update or a corrected clock changes a position without a new message.
const FULL_FETCH_INTERVAL_MS = 120_000;

let positions = new Map();
let lastRowId = 0;
let fullFetch = { timeMs: -Infinity };

export async function fetchPositions({ address: ownAddress, daemon, membership }) {
  const version = JSON.stringify([daemon.process_id, daemon.boot_id, membership?.roster_number]);
  const isFull = version !== fullFetch.version || performance.now() - fullFetch.timeMs > FULL_FETCH_INTERVAL_MS;
  const response = await getJson(`/positions?after_row_id=${isFull ? Number.MAX_SAFE_INTEGER : lastRowId}`);
  if (isFull) response.positions = (await getJson("/positions")).positions;
  if (isFull) [positions, fullFetch] = [new Map(), { version, timeMs: performance.now() }];
  positions.delete(ownAddress); // Each response has it, if there is one.
  for (const position of response.positions) positions.set(position.address, position);
  lastRowId = response.last_row_id;
  return [...positions.values()];
}
