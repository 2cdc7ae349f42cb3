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

const OVERLOOKED =
  /[\u0300-\u036f\u0591-\u05bd\u05bf\u05c1\u05c2\u0640\u064b-\u0655\u0670\u061c\u00ad\ufeff\u200b-\u200f\u202a-\u202e\u2060-\u2069\ufe0e\ufe0f]/g;
const SPELLINGS = new Map(
  [
    ["‘’‚‛ʼʻ′`\u05f3", "'"],
    ["“”„‟«»\u05f4", '"'],
    ["\u2010\u2011\u2012–—\u2015−\u05be", "-"],
    ["\u0649\u06cc", "\u064a"],
    ["\u06a9", "\u0643"],
    ["\u0629", "\u0647"],
    ...[..."0123456789"].map((digit, n) => [String.fromCharCode(0x660 + n, 0x6f0 + n), digit]),
    ...Object.entries({
      ß: "ss",
      æ: "ae",
      œ: "oe",
      þ: "th",
      ς: "σ",
      ø: "o",
      ł: "l",
      đð: "d",
      ħ: "h",
      ı: "i",
    }),
  ].flatMap(([letters, plain]) => [...letters].map((letter) => [letter, plain])),
);

/** Without case, accents or a keyboard's own shapes, as the node's search takes it. */
export const folded = (text) =>
  text
    .replaceAll("´", "'")
    .normalize("NFKD")
    .toLowerCase()
    .replace(OVERLOOKED, "")
    .replace(/[^ -_a-z]/g, (letter) => SPELLINGS.get(letter) ?? letter)
    .normalize("NFC");

/** A text folded, and `at(n)`, which says where in the text its nth character comes from. */
export function foldedInPlace(text) {
  const starts = [];
  let plain = "";
  for (const { 0: letter, index } of text.matchAll(/\P{M}\p{M}*/gu)) {
    plain += folded(letter);
    while (starts.length < plain.length) starts.push(index);
  }
  return { plain, at: (n) => starts[n] ?? text.length };
}

/** Where `word` is in `text`, whatever the case and accents of either: `[start, end]`, or null. */
export function whereIn(text, word) {
  const [{ plain, at }, wanted] = [foldedInPlace(text), folded(word)];
  const start = wanted ? plain.indexOf(wanted) : -1;
  return start < 0 ? null : [at(start), at(start + wanted.length)];
}

/** The letters of the scripts that run from right to left. */
export const RIGHT_TO_LEFT =
  /[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;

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
