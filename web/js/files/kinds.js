// @ts-check
// What some bytes are, by how they begin. Neither a file's name nor its sender has a say in it.
//
// A blob's URL has the app's own origin, and can be opened in a tab. So another person's bytes get one
// only with a type that no browser runs.

/** A larger picture could take all of a phone's memory, from a few KB. It can still be saved. */
const MOST_PIXELS = 25_000_000;

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */
/** @typedef {{ type: string, width: number, height: number }} Picture */

/** @type {(bytes: Bytes, at: number, text: string) => boolean} */
const has = (bytes, at, text) => [...text].every((it, n) => bytes[at + n] === it.charCodeAt(0));

/** @type {(view: DataView) => number[]} */
function jpegSize(view) {
  // A decoder skips some markers that have no length, and would then find another size than this does.
  for (let at = 2; view.getUint8(at) === 0xff; at += 2 + view.getUint16(at + 2)) {
    const marker = view.getUint8(at + 1);
    if (marker >= 0xc0 && marker <= 0xc2) return [view.getUint16(at + 7), view.getUint16(at + 5)];
    if (![0xc4, 0xdb, 0xdd, 0xfe].includes(marker) && marker >> 4 !== 0xe) break;
  }
  return [];
}

/** @type {(bytes: Bytes, view: DataView) => number[]} */
function webpSize(bytes, view) {
  if (has(bytes, 12, "VP8 ")) return [26, 28].map((at) => view.getUint16(at, true) & 0x3fff);
  if (has(bytes, 12, "VP8X")) return [23, 26].map((at) => 1 + (view.getUint32(at, true) >>> 8));
  if (has(bytes, 12, "VP8L"))
    return [0, 14].map((by) => 1 + ((view.getUint32(21, true) >>> by) & 0x3fff));
  return [];
}

/** @type {(bytes: Bytes, view: DataView) => [string, number[]]} */
function header(bytes, view) {
  if (has(bytes, 0, "\xff\xd8\xff")) return ["image/jpeg", jpegSize(view)];
  if (has(bytes, 0, "RIFF") && has(bytes, 8, "WEBP")) return ["image/webp", webpSize(bytes, view)];
  const isPng = has(bytes, 0, "\x89PNG\r\n\x1a\n") && has(bytes, 12, "IHDR");
  return ["image/png", isPng ? [view.getUint32(16), view.getUint32(20)] : []];
}

/**
 * The type and size of a picture that may be shown.
 * @type {(bytes: Bytes) => Picture | null}
 */
export function pictureIn(bytes) {
  try {
    const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
    const [type, [width, height]] = header(bytes, view);
    return width * height > 0 && width * height <= MOST_PIXELS ? { type, width, height } : null;
  } catch {
    return null; // It ends in the middle of its header.
  }
}

/** @type {[number, string, string][]} */
const SOUNDS = [
  [0, "\x1a\x45\xdf\xa3", "audio/webm"],
  [0, "OggS", "audio/ogg"],
  [4, "ftyp", "audio/mp4"],
  [0, "ID3", "audio/mpeg"],
  [0, "\xff\xfb", "audio/mpeg"],
  [8, "WAVE", "audio/wav"],
];

/**
 * The type of a sound that may be played.
 * @type {(bytes: Bytes) => string | undefined}
 */
export const soundIn = (bytes) => SOUNDS.find(([at, start]) => has(bytes, at, start))?.[2];
