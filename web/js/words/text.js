// Numbers, times and other people's words, made ready for a sentence.

const numbers = new Intl.NumberFormat("en");
const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const calendar = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });

export const number = (n) => numbers.format(n);

export const count = (n, one, many = `${one}s`) => `${number(n)} ${n === 1 ? one : many}`;

/** Text in any script, fenced so that it can't turn the sentence around it backwards. */
export const isolated = (text) =>
  `\u2068${text.replace(/[\p{Cc}\u2028-\u202e\u2066-\u2069]/gu, "")}\u2069`;

export function ago(ms) {
  const minutes = Math.floor(ms / 60_000);
  if (ms < 3000) return "just now";
  if (minutes < 1) return `${Math.floor(ms / 1000)} s ago`;
  if (minutes < 60) return `${minutes} min ago`;
  if (minutes < 48 * 60) return `${Math.floor(minutes / 60)} h ago`;
  return `${Math.floor(minutes / (24 * 60))} days ago`;
}

/** A sender's clock, with the date unless it is today's. It can hold any number at all. */
export function sentAt(unixS) {
  const date = new Date(unixS * 1000);
  if (Number.isNaN(date.getTime())) return "unknown time";
  const today = date.toDateString() === new Date().toDateString();
  return today ? clock.format(date) : `${calendar.format(date)}, ${clock.format(date)}`;
}
