// Finds the people whom a text names with an @.

import { folded, foldedInPlace } from "./text.js";

/** A name does not end before one of these. Scripts that put no space after a word are left out. */
const GOES_ON =
  /^(?![\p{scx=Han}\p{scx=Hira}\p{scx=Kana}\p{sc=Hang}\p{sc=Thai}\p{sc=Lao}\p{sc=Khmer}\p{sc=Mymr}])[\p{L}\p{N}\p{M}]/u;
/** An @ after one of these is in a word, as in an address for mail. */
const IN_WORD = /[a-z0-9]$/i;
const MAIL_DOMAIN = /^[\w-]+\.\w/;

/** The longest of `names` that `rest` begins with, as `{ length, people }`. */
function nameAt(rest, names) {
  let best = { length: 0, people: [] };
  for (const [pattern, person] of names) {
    const length = pattern.exec(rest)?.[0].length;
    if (!length || GOES_ON.test(rest.slice(length))) continue;
    // "@Boat 1" does not mention someone who is called "Boat".
    if (length > best.length) best = { length, people: [] };
    if (length === best.length) best.people.push(person);
  }
  return best;
}

const patterns = new WeakMap();

function patternOf(person) {
  if (!patterns.has(person)) {
    const escaped = folded(person.name)
      .trim()
      .replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
    patterns.set(person, new RegExp(`^${escaped.replace(/\s+/g, "[^\\S\\n]+")}`));
  }
  return patterns.get(person);
}

/**
 * Each place where `text` seems to name someone, as `{ start, end, people }`. It has those among
 * `people` who have that name: none if it is mistyped, and several if they share it.
 */
export function namesIn(text, people) {
  if (!/[@＠]/.test(text)) return [];
  const { plain, at } = foldedInPlace(text);
  const names = people.map((person) => [patternOf(person), person]);
  const found = [];
  let end = 0;
  for (const { index } of plain.matchAll(/@/g)) {
    if (index < end) continue;
    const rest = plain.slice(index + 1);
    const isInWord = IN_WORD.test(plain.slice(Math.max(end, index - 1), index));
    if (isInWord && MAIL_DOMAIN.test(rest)) continue;
    const name = nameAt(rest, names);
    // "@ Base" may mean a place, so it mentions nobody. But the writer is told.
    const gap = /^ */.exec(rest)[0].length;
    const stray = gap
      ? nameAt(rest.slice(gap), names).length
      : (/^[\p{L}\p{N}\p{M}]+/u.exec(rest)?.[0].length ?? 0);
    if (!name.length && !stray) continue;
    end = index + 1 + (name.length || gap + stray);
    found.push({ start: at(index), end: at(end), people: isInWord ? [] : name.people });
  }
  return found;
}

/**
 * The `ids` of those among `people` whom `text` mentions, and the `strays`: what has an @ and mentions
 * nobody. A name that several have, or that `isLookalike`, stands only for whoever was `picked` from the list.
 */
export function readMentions(text, people, picked, isLookalike) {
  const [ids, strays] = [new Set(), new Set()];
  for (const { start, end, people: named } of namesIn(text, people)) {
    const isMeant = ({ id }) => picked.includes(id) || (named.length === 1 && !isLookalike(id));
    named.filter(isMeant).forEach(({ id }) => ids.add(id));
    if (!named.some(isMeant)) strays.add(text.slice(start, end));
  }
  return { ids: [...ids], strays: [...strays] };
}

/** The part of a name that is being typed at the end of `text`, or undefined. */
export const beingTyped = (text) => /(?:^|[^a-z0-9])[@＠]([^@＠\n]{0,40})$/i.exec(text)?.[1];
