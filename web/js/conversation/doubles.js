// @ts-check
// Two people who are out of each other's reach can each begin a private conversation. Those are two
// groups for good, and are shown as one: both write in the same, and the other can still be read.

import { acceptedGroups, go, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { mayWrite } from "../words/network.js";
import { partnerIn } from "../words/people.js";

/** @typedef {{ id: string, name: string, members: unknown[], former: unknown[], organisation: string | null }} Group */

/**
 * The groups of a group's conversation. The first is the one to write in, which the node picks likewise.
 * @type {(group: Group) => Group[]}
 */
export function partsOf(group) {
  const partner = mayWrite(group) && partnerIn(group)?.id;
  /** @type {Group[]} */
  const all = acceptedGroups().filter((it) => mayWrite(it) && partnerIn(it)?.id === partner);
  const isAmong = partner && all.some(({ id }) => id === group.id);
  return isAmong ? all.sort((a, b) => (a.id < b.id ? -1 : 1)) : [group];
}

/**
 * The part that the conversation's row in the list shows and opens: one that has something unread, if any has.
 * @type {(group: Group) => Group}
 */
export function listedPartOf(group) {
  const parts = partsOf(group);
  /** @type {(kind: string) => Group | undefined} */
  const having = (kind) => parts.findLast(({ id }) => Object(state.conversations)[id]?.[kind] > 0);
  return having("urgent") ?? having("unread") ?? parts[0];
}

/**
 * The way from the part that is written in to the others.
 * @param {Group} group
 */
export function* otherParts(group) {
  const [first, ...others] = partsOf(group);
  for (const { id } of first.id === group.id ? others : []) {
    const choices = [[t.doubles.read, () => go({ group: id })]];
    yield { icon: "chat", text: t.doubles.earlier, choices };
  }
}

/**
 * In the composer's place in the others.
 * @param {{ group: Group }} props
 */
export const GoesOn = ({ group }) =>
  html`<div class="composer closed stack">
    <p class="hint">${t.doubles.goesOn}</p>
    <button class="primary" onClick=${() => go({ group: partsOf(group)[0].id })}>
      ${t.doubles.goOn}
    </button>
  </div>`;
