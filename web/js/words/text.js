// Numbers, times and other people's words, made ready for a sentence.

import { locale, t } from "../strings/index.js";

// Logs and radio traffic go by the 24-hour clock.
const clock = new Intl.DateTimeFormat(locale, { timeStyle: "short", hourCycle: "h23" });
const calendar = new Intl.DateTimeFormat(locale, { month: "short", day: "numeric" });

export const number = new Intl.NumberFormat(locale).format;

/**
 * Text in any script, fenced so that it can't turn the sentence around it backwards, and without
 * the blanks that could push what follows it off the screen.
 */
export function isolated(text) {
  const plain = text.replace(/[\p{Cc}\u2028-\u202e\u2066-\u2069]/gu, "");
  return `\u2068${plain.replace(/[\s\u115f\u1160\u2800\u3164\uffa0]+/gu, " ").trim()}\u2069`;
}

/** Without the halves of characters that an editor may leave, which the node would refuse. */
export const wellFormed = (text) => text.replace(/\p{Surrogate}/gu, "\ufffd");

const PLAIN_LETTERS = { ς: "σ", ø: "o", ł: "l", đ: "d", ı: "i" };

/** Without case or accents, as the node's search takes it. */
export const folded = (text) =>
  text
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\u0300-\u036f\u05b0-\u05bd\u064b-\u0655]/g, "")
    .replace(/[ςøłđı]/g, (letter) => PLAIN_LETTERS[letter])
    .normalize("NFC");

/** Where `word` is in `text`, whatever the case and accents of either: `[start, end]`, or null. */
export function whereIn(text, word) {
  const starts = [];
  let plain = "";
  for (const { 0: letter, index } of text.matchAll(/\P{M}\p{M}*/gu)) {
    plain += folded(letter);
    while (starts.length < plain.length) starts.push(index);
  }
  const wanted = folded(word);
  const at = wanted ? plain.indexOf(wanted) : -1;
  return at < 0 ? null : [starts[at], starts[at + wanted.length] ?? text.length];
}

const UNITS = { day: 24 * 3600, hour: 3600, minute: 60, second: 1 };

/** A length of time, in the largest unit that it is a whole number of. */
export function span(seconds) {
  const [unit, size] = Object.entries(UNITS).find(([, size]) => seconds % size === 0);
  return new Intl.NumberFormat(locale, { style: "unit", unit, unitDisplay: "long" }).format(
    seconds / size,
  );
}

export function ago(ms) {
  const minutes = Math.floor(ms / 60_000);
  if (ms < 3000) return t.justNow;
  if (minutes < 1) return t.secondsAgo(Math.floor(ms / 1000));
  if (minutes < 60) return t.minutesAgo(minutes);
  if (minutes < 48 * 60) return t.hoursAgo(Math.floor(minutes / 60));
  return t.daysAgo(Math.floor(minutes / (24 * 60)));
}

/** A sender's clock, with the date unless it is today's. It can hold any number at all. */
export function sentAt(unixS) {
  const date = new Date(unixS * 1000);
  if (Number.isNaN(date.getTime())) return t.unknownTime;
  const today = date.toDateString() === new Date().toDateString();
  return today ? clock.format(date) : `${calendar.format(date)}, ${clock.format(date)}`;
}
