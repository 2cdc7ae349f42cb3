// Finds the people whom a text names with an @.

import { folded } from "./text.js";

const LETTER = /^[\p{L}\p{N}]/u;
const plain = (name) => folded(name).trim();

/**
 * The IDs of those among `people` whom `text` mentions. A name that several have, or that
 * `isLookalike`, stands only for whoever was `picked` from the list.
 */
export function mentionsIn(text, people, picked, isLookalike) {
  const ids = new Set();
  for (const rest of folded(text)
    .split(/(?:^|\s)@/)
    .slice(1)) {
    const starts = (name) => rest.startsWith(name) && !LETTER.test(rest.slice(name.length));
    const fits = people.filter(({ name }) => starts(plain(name)));
    // "@Boat 1" does not mention someone who is called "Boat".
    const longest = Math.max(...fits.map(({ name }) => plain(name).length));
    const named = fits.filter(({ name }) => plain(name).length === longest);
    for (const { id } of named)
      if (picked.includes(id) || (named.length === 1 && !isLookalike(id))) ids.add(id);
  }
  return [...ids];
}

/** The part of a name that is being typed at the end of `text`, or undefined. */
export const beingTyped = (text) => /(?:^|\s)@([^@\n]{0,40})$/.exec(text)?.[1];
