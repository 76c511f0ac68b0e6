// The alarm, which sounds until a person responds.

const ALARM_INTERVAL_MS = 2000;
const ALARM_FREQUENCIES_HZ = [880, 1175, 880];
const TONE_DURATION_S = 0.18;

/** Browsers block sound until the first gesture, so a button asks for one until then. */
export function startAlarm(isAlarmActive) {
  const button = document.querySelector("#enable-sound");
  let audio = null;
  button.hidden = false;
  addEventListener("click", async () => {
    audio ??= new AudioContext();
    audio.onstatechange = () => (button.hidden = audio.state === "running");
    await audio.resume();
    audio.onstatechange();
  });
  setInterval(() => {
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
