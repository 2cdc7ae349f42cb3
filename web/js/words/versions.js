// @ts-check
// What a message does to an earlier one, and what has become of it since.

import { t } from "../strings/index.js";

/**
 * @typedef {object} Message
 * @property {string} id
 * @property {string} [sender]
 * @property {{ text: string, position: unknown, acknowledge: string | null }} content
 * @property {{ revise?: { is_withdrawn: boolean }, answer?: { can: boolean }, pin?: object, marker?: { symbol: "place" | "hazard" | "casualty" | "supply" }, unmark?: object, call_off?: object, sos?: { step: SosStep, caller: string }, forwarded?: object, handover?: Handover }[]} [extensions]
 */
/** @typedef {"raise" | "locate" | "respond" | "close" | "close_elsewhere" | "copy" | "copy_closed"} SosStep */
/** @typedef {{ to: string[], since_unix_s: number, messages: number }} Handover */
/** @typedef {{ state: "corrected" | "withdrawn" | "doubted" | "rivalled" | "unknown", current: string[] }} Fate */

/** @param {Message} message */
export const revisionOf = ({ extensions }) => extensions?.find((it) => it.revise)?.revise;

/** @param {Message} message */
export const answerOf = ({ extensions }) => extensions?.find((it) => it.answer)?.answer;

/** @param {Message} message */
export const pinOf = ({ extensions }) => extensions?.find((it) => it.pin)?.pin;

/** @param {Message} message */
export const handoverOf = ({ extensions }) => extensions?.find((it) => it.handover)?.handover;

/** @param {Message} message */
export const sosOf = ({ extensions }) => extensions?.find((it) => it.sos)?.sos;

/** @param {Message} message */
export const callsOff = ({ extensions }) => extensions?.some((it) => it.call_off);

/** @param {Message} message */
export const isCancellation = (message) => callsOff(message) || revisionOf(message)?.is_withdrawn;

/** @param {Fate | null} fate */
export const isVoid = (fate) => fate?.state === "corrected" || fate?.state === "withdrawn";

/**
 * The word for a message that corrects, withdraws, answers, pins or copies something.
 * @param {Message} message
 */
export function changeOf(message) {
  const [revision, answer] = [revisionOf(message), answerOf(message)];
  const sos = sosOf(message);
  if (sos?.step === "copy" && sos.caller === message.sender) return t.sos.steps.raise;
  if (sos) return t.sos.steps[sos.step];
  if (answer) return answer.can ? t.changes.able : t.changes.unable;
  if (callsOff(message)) return t.changes.cancellation;
  if (handoverOf(message)) return t.handover.title;
  if (pinOf(message)) return message.content.text ? t.brief.pinned : t.brief.takenDown;
  if (message.extensions?.some((it) => it.unmark)) return t.map.takenOff;
  const symbol = message.extensions?.find((it) => it.marker)?.marker?.symbol;
  const marker = symbol && `${t.map.marker}: ${t.map.symbols[symbol]}`;
  if (marker && !revision?.is_withdrawn)
    return revision ? `${t.changes.correction}. ${marker}` : marker;
  if (!revision && message.extensions?.some((it) => it.forwarded)) return t.forward.mark;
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
