// @ts-check
// What the page asks of the Android app around it. The other end is android/src/org/tidewater/app/Bridge.java.

import { go } from "../state.js";

/**
 * @typedef {{ granted: Record<string, boolean>, trial?: "waiting" | "rang" | "unlocked" | "late" }} Status
 * @typedef {object} Bridge
 * @property {() => string} status A `Status`, as JSON.
 * @property {(need: string) => void} ask
 * @property {() => void} tryAlarm
 * @property {() => void} endTrial
 * @property {() => void} shareApp
 * @property {(event: string, link: string, application: string) => void} askDesk
 * @property {(name: string) => string} beginFile
 * @property {(file: string, base64: string) => void} appendToFile
 * @property {(file: string, isWhole: boolean) => void} endFile
 */

/** @type {Bridge} Undefined in a browser. */
export const android = Reflect.get(window, "tidewaterAndroid");

/** Only text crosses the bridge, and it has little room for that. */
const PIECE_BYTES = 1 << 20;

/** @param {Event} event */
const detailOf = (event) => /** @type {CustomEvent<string>} */ (event).detail;

// A tap on a notification.
if (android) addEventListener("open-group", (event) => go({ group: detailOf(event) }));

/**
 * The desk's answer, or null if it is out of reach. The page itself may call nobody but its node.
 * @param {string} link
 * @param {object} application
 * @returns {Promise<any>}
 */
export async function callDesk(link, application) {
  const event = `desk-${Math.random()}`;
  const answer = new Promise((resolve) => addEventListener(event, resolve, { once: true }));
  android.askDesk(event, link, JSON.stringify(application));
  return JSON.parse(detailOf(await answer) || "null");
}

/**
 * A WebView downloads nothing that a page has made. The app says how it has gone.
 * @param {Blob} blob
 * @param {string} name
 */
export async function saveInDownloads(blob, name) {
  let file = "";
  try {
    file = android.beginFile(name);
    for (let at = 0; at < blob.size; at += PIECE_BYTES) {
      const bytes = new Uint8Array(await blob.slice(at, at + PIECE_BYTES).arrayBuffer());
      android.appendToFile(file, btoa(Array.from(bytes, (it) => String.fromCharCode(it)).join("")));
    }
    android.endFile(file, true);
  } catch {
    android.endFile(file, false);
  }
}
