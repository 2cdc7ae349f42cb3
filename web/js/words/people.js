// What people and groups are called. Anyone can pick any name, so those that look alike are always
// shown with the node's tag.

import { state } from "../state.js";
import { language, locale, t } from "../strings/index.js";
import { folded, isolated } from "./text.js";

/** The name that the node gives to a group that it makes for two. */
const DIRECT = "Direct message";

const directories = new WeakMap();
const lists = new Intl.ListFormat(language === "en" ? "en-GB" : locale);
const alphabet = new Intl.Collator(locale, { numeric: true });

export const isMe = (id) => id === state.me.id;

export const isAdmin = (group, id) => group.authority.admins.includes(id);

/** Whether a member may add and remove, if that member is the user. */
export const mayManage = ({ authority: { admins } }) => admins.length === 0 || admins.some(isMe);

/** Anyone who ever had a seat in the group. */
export function personIn(group, id) {
  if (!group) return undefined;
  if (!directories.has(group)) {
    const people = [...group.former, ...group.members];
    directories.set(group, new Map(people.map((each) => [each.id, each])));
  }
  return directories.get(group).get(id);
}

/** Whether a key is the user's: this device's, or that of a lost one which it replaces. */
export function isMine(group, id) {
  const line = new Set([state.me?.id]);
  for (const key of line) line.add(personIn(group, key)?.replaces ?? key);
  return line.has(id);
}

/** The tag of a person or a group whose name looks like another's. */
export const tagOf = (id) => state.lookalikes.people[id] ?? state.lookalikes.groups[id];

export const labelOf = ({ id, name }, tag = tagOf(id)) =>
  isolated(name) + (tag ? `\u00a0#${tag}` : "");

/** By group: those who were shown without a name, and whether the node has been asked for one. */
export const unnamed = new Map();

export function nameOf(group, id) {
  const name = group?.unheard_names?.[id];
  const person = personIn(group, id) ?? state.longGone[id] ?? (name ? { id, name } : undefined);
  if (!person && group) {
    if (!unnamed.has(group.id)) unnamed.set(group.id, new Map());
    if (!unnamed.get(group.id).has(id)) unnamed.get(group.id).set(id, false);
  }
  return labelOf(person ?? { id, name: id.slice(0, 8) });
}

/** What my organisation says that someone does. */
export const roleOf = ({ verified: { role, is_officer } }) =>
  [role && isolated(role), is_officer && t.officer].filter(Boolean).join(", ");

/** Whoever signed a notice. The organisation's own key has no name. */
export const officerName = (name) => (name ? isolated(name) : t.theOrganisation);

/** A person as the author of a message. */
export const who = (group, id) => (isMe(id) ? t.you : nameOf(group, id));

/** A person as the subject of a sentence. */
export const doer = (group, id) =>
  isMe(id) ? t.youAsSubject(nameOf(group, id)) : nameOf(group, id);

/** A person anywhere else in a sentence. */
export const whom = (group, id) =>
  isMe(id) ? t.youAsObject(nameOf(group, id)) : nameOf(group, id);

/** "A, B and C", or "A, B, C and 12 more". The user comes first, and so is never among the more. */
export function listOf(group, ids, most = 3, unlisted = 0) {
  const ordered = [...ids].sort((a, b) => isMe(b) - isMe(a));
  const names = ordered.slice(0, most).map((id) => whom(group, id));
  const others = ids.length - names.length + unlisted;
  if (others > 0) names.push(t.others(others));
  return lists.format(names);
}

export const byName = (a, b) => alphabet.compare(a.name, b.name);

/** A test of whether a person's name has each of these words, or parts of words. */
export function fitting(words) {
  const wanted = folded(words).split(/\s+/);
  return (person) => wanted.every((word) => folded(labelOf(person)).includes(word));
}

/** The other person, if this is a direct conversation. */
export function partnerIn({ name, members, former, organisation }) {
  if (name !== DIRECT) return undefined;
  const all = [...members, ...former];
  // The node's own rule: a stranger's organisation can say who replaces whom.
  const isOurs = Boolean(organisation) && organisation === state.organisation?.id;
  const isReplaced = ({ id }) => isOurs && all.some(({ replaces }) => replaces === id);
  const people = [...members, ...former.filter((person) => !isReplaced(person))];
  return people.length === 2 ? people.find(({ id }) => !isMe(id)) : undefined;
}

/** The `{ id, name }` that stands for a group. */
export const faceOf = (group) => partnerIn(group) ?? group;

export const titleOf = (group) => labelOf(faceOf(group));
