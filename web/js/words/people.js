// What people are called.

import { state } from "../state.js";
import { isolated } from "./text.js";

const directories = new WeakMap();

/** Everyone who ever had a seat, by ID. Anyone can pick any name, so twins get a piece of ID. */
function directory(group) {
  if (!directories.has(group)) {
    const people = [...group.former, ...group.members];
    const uses = new Map();
    for (const { name } of people) uses.set(name, (uses.get(name) ?? 0) + 1);
    const label = ({ id, name }) => (uses.get(name) > 1 ? `${name} (${id.slice(0, 4)})` : name);
    directories.set(group, new Map(people.map((each) => [each.id, isolated(label(each))])));
  }
  return directories.get(group);
}

export const isMe = (id) => id === state.me.id;

export const nameOf = (group, id) => (group && directory(group).get(id)) ?? id.slice(0, 8);

/** A person as the subject of a sentence. */
export const who = (group, id) => (isMe(id) ? "You" : nameOf(group, id));

/** A person anywhere else in a sentence. */
export const whom = (group, id) => (isMe(id) ? "you" : nameOf(group, id));

/** "A, B and C", or "A, B, C and 12 more". */
export function listOf(group, ids, most = 3) {
  const names = ids.slice(0, most).map((id) => whom(group, id));
  if (ids.length > most) names.push(`${ids.length - most} more`);
  return new Intl.ListFormat("en-GB").format(names);
}

export const byName = (a, b) => a.name.localeCompare(b.name, undefined, { numeric: true });
