// @ts-check
// The microphone. It is open only from `record` until `stop`.

import { t } from "../strings/index.js";
import { noteName } from "./words.js";

/** At this rate two minutes reach every reader's device unasked. */
const BITS_PER_S = 16_000;
/** The first that the browser has. Safari before 18.4 has only the last, which is AAC and needs more bits. */
const TYPES = ["audio/webm;codecs=opus", "audio/ogg;codecs=opus", "audio/mp4"];

/** @typedef {{ startedAt: number, isCut: () => boolean, stop: () => Promise<File> }} Recording */

/**
 * An iPhone gives no microphone to a page whose sound is for playback, as the alarm's is.
 * @type {(type: string) => void}
 */
function setSession(type) {
  if ("audioSession" in navigator) Object(navigator.audioSession).type = type;
}

/**
 * It throws what to tell the user.
 * @type {() => Promise<Recording>}
 */
export async function record() {
  /** @type {MediaStream | undefined} */
  let stream;
  function close() {
    stream?.getTracks().forEach((it) => it.stop());
    setSession("playback");
  }
  try {
    setSession("play-and-record");
    stream = await navigator.mediaDevices.getUserMedia({ audio: { channelCount: 1 } });
    const mimeType = TYPES.find((it) => MediaRecorder.isTypeSupported(it)) ?? "";
    const audioBitsPerSecond = BITS_PER_S * (mimeType.includes("opus") ? 1 : 2);
    const recorder = new MediaRecorder(stream, { mimeType, audioBitsPerSecond });
    /** @type {Promise<Blob>} */
    const sound = new Promise(
      (resolve) => (recorder.ondataavailable = ({ data }) => resolve(data)),
    );
    recorder.start();
    const startedAt = performance.now();
    /** @type {number | undefined} When the microphone was taken away, as by a call. */
    let cutAt;
    for (const track of stream.getTracks())
      track.onended = track.onmute = () => (cutAt ??= performance.now());
    const stop = async () => {
      const name = noteName(((cutAt ?? performance.now()) - startedAt) / 1000, mimeType);
      if (recorder.state !== "inactive") recorder.stop();
      close();
      return new File([await sound], name);
    };
    return { startedAt, isCut: () => cutAt !== undefined, stop };
  } catch {
    close();
    throw new Error(t.files.noMicrophone);
  }
}
