// @ts-check
// The alarm's sound.
//
// WebKit starts a page's sound only within a moment of a tap, and an alarm comes at any time. So every
// tap starts it, and it is kept running in silence.

/** @typedef {{ hertz: number[], gain: number, vibration: number[] }} Tune */
const ALARM = { hertz: [880, 880, 880], gain: 0.3, vibration: [200, 100, 200, 100, 200] };
const CHIME = { hertz: [660, 990], gain: 0.12, vibration: [100] };
const BEEP_EVERY_S = 0.22;
/** A browser that will not start the sound does not say so. It never answers. */
const START_WAIT_MS = 500;

/** @type {AudioContext | undefined} */
let audio;
/** @type {Map<Tune, number>} By `performance.now()`, since the sound's own clock stands while it is stopped. */
const quietAt = new Map();

export function keepSoundReady() {
  for (const tap of ["click", "touchend", "keydown"]) addEventListener(tap, start, true);
  // A call, or a time behind another app, interrupts it.
  document.addEventListener("visibilitychange", () => audio && !document.hidden && start());
}

async function start() {
  // Any other kind of sound is muted by an iPhone's silent switch.
  const session = "audioSession" in navigator ? Object(navigator.audioSession) : {};
  if (session.type !== "play-and-record") session.type = "playback";
  audio ??= new AudioContext();
  if (audio.state !== "running") await audio.resume().catch(() => {});
}

/** Each resolves to whether it could be sounded. */
export const soundAlarm = () => play(ALARM);
export const soundChime = () => play(CHIME);

/** @param {Tune} tune */
async function play(tune) {
  // Browsers allow neither sound nor vibration on a page that has never been touched.
  if (navigator.userActivation?.hasBeenActive === false) return false;
  const isNew = performance.now() >= (quietAt.get(tune) ?? 0);
  if (isNew) {
    quietAt.set(tune, performance.now() + 2 * tune.hertz.length * BEEP_EVERY_S * 1000);
    navigator.vibrate?.(tune.vibration);
  }
  await Promise.race([start(), new Promise((resolve) => setTimeout(resolve, START_WAIT_MS))]);
  if (audio?.state !== "running") return false;
  if (isNew) beep(audio, tune);
  return true;
}

/** @type {(audio: AudioContext, tune: Tune) => void} */
function beep(audio, { hertz, gain }) {
  const volume = new GainNode(audio, { gain });
  volume.connect(audio.destination);
  for (const [n, frequency] of hertz.entries()) {
    const tone = new OscillatorNode(audio, { frequency });
    tone.connect(volume);
    tone.start(audio.currentTime + n * BEEP_EVERY_S);
    tone.stop(audio.currentTime + (n + 0.6) * BEEP_EVERY_S);
  }
}
