// @ts-check
// What a message does to an earlier one, and what has become of it since.

import { t } from "../strings/index.js";

/**
 * @typedef {object} Message
 * @property {string} id
 * @property {{ text: string, position: unknown, acknowledge: string | null }} content
 * @property {{ revise?: { is_withdrawn: boolean }, answer?: { can: boolean } }[]} [extensions]
 */
/** @typedef {{ state: "corrected" | "withdrawn" | "doubted" | "rivalled", current: string[] }} Fate */

/** @param {Message} message */
export const revisionOf = ({ extensions }) => extensions?.find((it) => it.revise)?.revise;

/** @param {Message} message */
export const answerOf = ({ extensions }) => extensions?.find((it) => it.answer)?.answer;

/** @param {Fate | null} fate */
export const isVoid = (fate) => fate?.state === "corrected" || fate?.state === "withdrawn";

/**
 * The word for a message that corrects, withdraws or answers another.
 * @param {Message} message
 */
export function changeOf(message) {
  const [revision, answer] = [revisionOf(message), answerOf(message)];
  if (answer) return answer.can ? t.changes.able : t.changes.unable;
  if (!revision?.is_withdrawn) return revision && t.changes.correction;
  return message.content.acknowledge ? t.changes.cancellation : t.changes.withdrawal;
}

/**
 * @param {Message} message
 * @param {Fate | null} fate
 */
export function fateOf({ content }, fate) {
  const isCancelled = fate?.state === "withdrawn" && content.acknowledge;
  return fate && (isCancelled ? t.fates.cancelled : t.fates[fate.state]);
}

/**
 * Both, to go before its text where there is only one line.
 * @param {Message} message
 * @param {Fate | null} fate
 */
export const lead = (message, fate = null) =>
  [fateOf(message, fate), changeOf(message)].map((word) => (word ? `${word}. ` : "")).join("");
