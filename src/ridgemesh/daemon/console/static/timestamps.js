// Timestamps whose age survives a step of the node's clock, which is often the browser's clock too.
//
// The uptime of the node's host measures an age. After a reboot of that host, the browser's clock does.

let bootId = null;
let uptimeOffsetS = 0;

const getUptimeS = () => Date.now() / 1000 + uptimeOffsetS;

/** `daemon` is that part of a status that has just arrived. */
export function setHostUptime(daemon) {
  bootId = daemon.boot_id;
  uptimeOffsetS = daemon.host_uptime_s - Date.now() / 1000;
}

export function createTimestamp(ageS) {
  return { bootId, uptimeS: getUptimeS() - ageS, browserTimeS: Date.now() / 1000 - ageS };
}

export const isFromPresentBoot = (timestamp) => timestamp.bootId === bootId;

export function measureAgeS(timestamp) {
  return isFromPresentBoot(timestamp) ? getUptimeS() - timestamp.uptimeS : Date.now() / 1000 - timestamp.browserTimeS;
}

/** Return the `fix_age` of a request that is about to start. */
export function formatFixAge(timestamp) {
  return { boot_id: timestamp.bootId, host_uptime_s: timestamp.uptimeS, age_s: measureAgeS(timestamp) };
}
