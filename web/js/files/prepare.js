// @ts-check
// Makes what the user has picked or recorded ready to send.

import { t } from "../strings/index.js";
import { isolated, wellFormed } from "../words/text.js";
import { PHOTO_NAME, sizeOf } from "./words.js";

const MAX_FILE_BYTES = 10 * 1024 * 1024;
const MAX_NAME_BYTES = 255;

/**
 * The longer sides and the qualities that are tried, until one is small enough. Every reader's device
 * fetches a photo of that size unasked, and a preview goes ahead of it as part of the message.
 * The longer side counts as at most `slenderest` times the other, or a long screenshot could not be read.
 * @typedef {{ bytes: number, slenderest: number, tries: number[][] }} Aim
 */
// prettier-ignore
const [PHOTO, PREVIEW] = [
  { bytes: 256 * 1024, slenderest: 2, tries: [[1280, 0.75], [1280, 0.55], [1024, 0.5], [720, 0.5]] },
  { bytes: 2 * 1024, slenderest: Infinity, tries: [[128, 0.4], [96, 0.4], [64, 0.4], [40, 0.4]] },
];

/**
 * @typedef {object} Outgoing
 * @property {string} name
 * @property {number} size
 * @property {string} bytes In base64, as the preview is.
 * @property {string} preview
 */

/** @type {(blob: Blob) => Promise<string>} */
const base64 = (blob) =>
  new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(";base64,")[1] ?? "");
    reader.onerror = () => reject(new Error(t.files.unreadable));
    reader.readAsDataURL(blob);
  });

/** @type {(image: HTMLImageElement, aim: Aim) => Promise<Blob>} */
async function redrawn(image, { bytes, slenderest, tries: [[side, quality], ...tries] }) {
  const [short, long] = [image.naturalWidth, image.naturalHeight].sort((a, b) => a - b);
  const scale = Math.min(1, side / Math.min(long, short * slenderest));
  const [width, height] = [image.naturalWidth, image.naturalHeight].map((it) =>
    Math.ceil(it * scale),
  );
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  // What was transparent would turn black.
  Object.assign(pen, { fillStyle: "white", imageSmoothingQuality: "high" });
  pen.fillRect(0, 0, width, height);
  pen.drawImage(image, 0, 0, width, height);
  /** @type {Blob} */
  const blob = await new Promise((resolve, reject) =>
    canvas.toBlob(
      (it) => (it ? resolve(it) : reject(new Error(t.files.unreadable))),
      "image/jpeg",
      quality,
    ),
  );
  return blob.size <= bytes || tries.length === 0
    ? blob
    : redrawn(image, { bytes, slenderest, tries });
}

/**
 * A photo drawn anew, so that only its pixels are left. Null if this browser can't read it as one.
 * @type {(file: File) => Promise<Outgoing | null>}
 */
export async function shrunk(file) {
  if (!/^image\/(jpeg|png|webp|hei[cf]|avif|bmp)$/.test(file.type)) return null;
  const image = Object.assign(new Image(), { src: URL.createObjectURL(file) });
  try {
    await image.decode();
    const [photo, preview] = [await redrawn(image, PHOTO), await redrawn(image, PREVIEW)];
    return {
      name: PHOTO_NAME,
      size: photo.size,
      bytes: await base64(photo),
      preview: await base64(preview),
    };
  } catch {
    return null;
  } finally {
    URL.revokeObjectURL(image.src);
  }
}

/**
 * A file as it is. It throws what to tell the user.
 * @type {(file: File, preview?: string) => Promise<Outgoing>}
 */
export async function asItIs(file, preview = "") {
  if (file.size > MAX_FILE_BYTES)
    throw new Error(t.files.tooLarge(isolated(file.name), sizeOf(file.size)));
  const letters = [...wellFormed(file.name).replace(/[\p{Cc}\u2028\u2029/\\]/gu, "_")];
  // Its end says what it is.
  while (new Blob(letters).size > MAX_NAME_BYTES) letters.splice(letters.length >> 1, 1);
  return { name: letters.join(""), size: file.size, bytes: await base64(file), preview };
}
