// @ts-check
// The set-up page's calls to its box.

import { api } from "../node/api.js";
import { t } from "../strings/index.js";
import { useState } from "../ui.js";

/**
 * @typedef {{ name: string, teams: string, camp: string, is_lead: boolean }} Facts
 *
 * @typedef {object} Choices What is left out is guessed.
 * @property {number} [table]
 * @property {number} [heading_row]
 * @property {(string | null)[]} [columns]
 * @property {string[]} [leads]
 * @property {string | null} [everyone]
 * @property {string | null} [command]
 * @property {boolean} [has_teams_by_camp]
 * @property {Record<number, Facts | null>} [corrections]
 * @property {number[]} [same_people]
 * @property {Record<string, boolean>} [answers]
 *
 * @typedef {{ id: string, matter: string, texts: string[], rows: number[], answer: boolean | null }} Doubt
 *
 * @typedef {object} Line
 * @property {number} row
 * @property {Facts} facts
 * @property {string} call_sign
 * @property {string} role
 * @property {string | null} omission
 * @property {string} text
 * @property {boolean} is_twin
 * @property {string} plain_name
 * @property {number | null} repeats
 * @property {string[]} groups
 * @property {string[]} mistakes
 *
 * @typedef {object} Reading
 * @property {Required<Choices>} choices
 * @property {string[]} sheets
 * @property {{ heading: string, samples: string[] }[]} columns
 * @property {string[]} lead_words
 * @property {Line[]} lines
 * @property {string[]} camps
 * @property {Doubt[]} doubts
 *
 * @typedef {{ file: string, encoding?: string, choices: Choices }} Spreadsheet
 * @typedef {{ file_name: string, for_box: string | null, bytes: string, sha256: string }} Download
 */

/** The box takes no more, and the page would stall on a film that was picked by mistake. */
const MOST_BYTES = 30 << 20;

/** @type {(file: File) => Promise<string>} */
export const inBase64 = (file) =>
  new Promise((resolve, reject) => {
    if (file.size > MOST_BYTES) throw new Error(t.setup.tooLarge);
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).replace(/^.*(,|:$)/, ""));
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(file);
  });

/** The same address has the app now. */
export function openApp() {
  history.replaceState(null, "", "/#poster");
  location.reload();
}

/** @type {(path: string, body?: object) => Promise<any>} */
export async function call(path, body) {
  try {
    return await (body ? api.post(`/setup${path}`, body) : api.get(`/setup${path}`));
  } catch (error) {
    const { code, status } = Object(error);
    // Another tab has finished, or an answer was lost.
    if (code === "set_up" || status === 404) return new Promise(openApp);
    const words = status === 401 ? t.needsLinkNote : Object(t.setup.errors)[code];
    throw words ? Object.assign(new Error(words), { code }) : error;
  }
}

/** `run(work)` does some work, and `failure` is why the last did not succeed. */
export function useWork() {
  const [{ busy, failure }, setStatus] = useState({ busy: false });
  /** @param {() => Promise<unknown>} work */
  async function run(work) {
    setStatus({ busy: true });
    try {
      await work();
      setStatus({ busy: false });
    } catch (failure) {
      setStatus({ busy: false, failure });
    }
  }
  return { run, busy, failure };
}
