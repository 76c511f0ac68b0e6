// The alarm, which sounds until a person responds.

const ALARM_INTERVAL_MS = 2000;
const ALARM_FREQUENCIES_HZ = [880, 1175, 880];
const TONE_DURATION_S = 0.18;
const SUSPENSION_MIN_MS = 90_000; // A background tab's timers still run once a minute.

let suspension = null;

/** Return the warning for the last time in which the browser did not run this page. */
export const getSuspensionWarning = () =>
  suspension && {
    text: `This page was stopped for ${Math.round(suspension.durationMs / 60_000)} minutes, so the alarm could not sound. Keep it open, with the screen on.`,
    occurrence: `suspension:${suspension.endMs}`,
  };

/** Only a secure context has wake locks, and the browser releases one whenever the page is hidden. */
function keepScreenOn() {
  let lock = null;
  setInterval(async () => {
    if (!document.hidden && (lock?.released ?? true)) lock = await navigator.wakeLock?.request().catch(() => null);
  }, ALARM_INTERVAL_MS);
}

/** Browsers block sound until the first gesture, so a button asks for one until then. */
export function startAlarm(isAlarmActive) {
  const button = document.querySelector("#enable-sound");
  let audio = null;
  let checkedAtMs = Date.now();
  keepScreenOn();
  button.hidden = false;
  addEventListener("click", async () => {
    audio ??= new AudioContext();
    audio.onstatechange = () => (button.hidden = audio.state === "running");
    await audio.resume();
    audio.onstatechange();
  });
  setInterval(() => {
    const endMs = Date.now();
    if (endMs - checkedAtMs > SUSPENSION_MIN_MS) suspension = { endMs, durationMs: endMs - checkedAtMs };
    checkedAtMs = endMs;
    if (!isAlarmActive() || audio?.state !== "running") return;
    const oscillator = new OscillatorNode(audio, { type: "triangle" });
    ALARM_FREQUENCIES_HZ.forEach((frequencyHz, index) =>
      oscillator.frequency.setValueAtTime(frequencyHz, audio.currentTime + index * TONE_DURATION_S),
    );
    oscillator.connect(audio.destination);
    oscillator.start();
    oscillator.stop(audio.currentTime + ALARM_FREQUENCIES_HZ.length * TONE_DURATION_S);
    navigator.vibrate?.(500);
  }, ALARM_INTERVAL_MS);
}
