// @ts-check
// The alarm's sound.
//
// WebKit starts a page's sound only within a moment of a tap, and an alarm comes at any time. So every
// tap starts it, and it is kept running in silence.

const BEEPS = 3;
const BEEP_EVERY_S = 0.22;
/** A browser that will not start the sound does not say so. It never answers. */
const START_WAIT_MS = 500;

/** @type {AudioContext | undefined} */
let audio;
/** By `performance.now()`, since the sound's own clock stands while it is stopped. */
let quietAt = 0;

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

/** Resolves to whether it could be sounded. */
export async function soundAlarm() {
  // Browsers allow neither sound nor vibration on a page that has never been touched.
  if (navigator.userActivation?.hasBeenActive === false) return false;
  const isNew = performance.now() >= quietAt;
  if (isNew) {
    quietAt = performance.now() + 2 * BEEPS * BEEP_EVERY_S * 1000;
    navigator.vibrate?.([200, 100, 200, 100, 200]);
  }
  await Promise.race([start(), new Promise((resolve) => setTimeout(resolve, START_WAIT_MS))]);
  if (audio?.state !== "running") return false;
  if (isNew) beep(audio);
  return true;
}

/** @param {AudioContext} audio */
function beep(audio) {
  const volume = new GainNode(audio, { gain: 0.3 });
  volume.connect(audio.destination);
  for (let n = 0; n < BEEPS; n++) {
    const tone = new OscillatorNode(audio, { frequency: 880 });
    tone.connect(volume);
    tone.start(audio.currentTime + n * BEEP_EVERY_S);
    tone.stop(audio.currentTime + (n + 0.6) * BEEP_EVERY_S);
  }
}
