// @ts-check
// What to call a file, before its bytes have come.

import { locale, t } from "../strings/index.js";

/** @typedef {{ name: string, size: number, preview: string }} Named What a message says of its file. */

/**
 * What its sender has attached. A handover's own file is not for showing.
 * @type {(message: { extensions?: { file?: Named, handover?: object }[] }) => Named | undefined}
 */
export const fileOf = ({ extensions = [] }) =>
  extensions.some((it) => it.handover) ? undefined : extensions.find((it) => it.file)?.file;

/**
 * How it is laid out. Whether it is then shown or played is for its bytes to say.
 * @type {(file: { name: string }) => "picture" | "mic" | "clip"}
 */
export function iconOf({ name }) {
  if (/\.(jpe?g|png|webp)$/i.test(name)) return "picture";
  return /^voice-\d+s\.webm$|\.(ogg|opus|m4a|mp3|wav)$/i.test(name) ? "mic" : "clip";
}

/**
 * A recorder writes no length into what it makes, so a note has that in its name.
 * @type {(seconds: number, type: string) => string}
 */
export const noteName = (seconds, type) =>
  `voice-${Math.max(1, Math.round(seconds))}s.${/webm|ogg/.exec(type)?.[0] ?? "m4a"}`;

/** @type {(file: { name: string }) => number} */
export const secondsOf = ({ name }) =>
  Number(/^voice-(\d{1,4})s\.(webm|ogg|m4a)$/.exec(name)?.[1] ?? 0);

/** @type {(seconds: number) => string} */
export const minutes = (seconds) =>
  `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;

/** What the app calls each photo that it has shrunk. */
export const PHOTO_NAME = "photo.jpg";

/** @type {(file: { name: string }) => string} */
export function titleOf(file) {
  if (secondsOf(file)) return t.files.voiceNote(minutes(secondsOf(file)));
  return file.name === PHOTO_NAME ? t.files.photo : file.name;
}

/** @type {(bytes: number) => string} */
export function sizeOf(bytes) {
  const [unit, count] =
    bytes < 999_000 ? ["kilobyte", Math.ceil(bytes / 1e3)] : ["megabyte", bytes / 1e6];
  return new Intl.NumberFormat(locale, { style: "unit", unit, maximumFractionDigits: 1 }).format(
    count,
  );
}
