// @ts-check
// What the user has sent and the node has failed to take. As a rule it takes a message at once.

import {
  isFleeting,
  mayTakeBack,
  NOT_THEIRS,
  refused,
  stalledIn,
  takeBack,
} from "../node/outbox.js";
import { acceptedGroups, groupById, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Icon } from "../widgets/icon.js";
import { gist } from "../words/entries.js";
import { hasSeat } from "../words/network.js";

/**
 * @typedef {object} Item
 * @property {string} key
 * @property {string} group
 * @property {{ text: string, position: unknown, file: unknown }} content
 * @property {boolean} [isStored]
 * @property {{ status: number, message: string, code?: string } | null} error
 */

/** @param {Item} item */
function why({ error, group }, count = 1) {
  const isBack = error?.code === "not_a_member" && groupById(group) && hasSeat(groupById(group));
  const refusal = isBack ? t.wasNoMember : error?.message;
  const reason = error?.status ? refusal : isFleeting() ? t.onlyOnOpenPage : t.onlyOnPage;
  return error?.code === NOT_THEIRS ? reason : `${t.unsentCount(count)}. ${reason}`;
}

/** @param {{ group: { id: string }, onTakeBack?: (item: Item) => void }} props */
export function Outbox({ group, onTakeBack }) {
  /** @type {Item[]} */
  const items = stalledIn(group.id);
  // Those behind the first wait for the same reason, which is given once.
  const waiting = items.filter((item) => !refused(item));
  /** @param {Item} item */
  const withdraw = async (item) => (await takeBack(item)) && onTakeBack?.(item);
  /** @param {Item} item */
  const row = (item) => html`
    <div key=${item.key} class="attached">
      <${Icon} name=${refused(item) ? "warning" : "clock"} />
      <span class="lines">
        <b>${gist(item.content) || t.message}</b>
        ${refused(item) && html`<small class="wraps">${why(item)}</small>`}
      </span>
      ${mayTakeBack(item) && html`<button type="button" onClick=${() => withdraw(item)}>${onTakeBack ? t.edit : t.delete}</button>`}
    </div>
  `;
  /** @type {Item[]} A large file takes a moment to reach the node. */
  const storing = state.outbox.filter(
    (/** @type {Item} */ it) => it.group === group.id && it.content.file,
  );
  return html`<div class="outbox" role="status">
    ${items.length === 0 && storing.length > 0 && html`<p class="hint">${t.files.storing}</p>`}
    ${items.length > 0 && html`<div class="waiting" tabindex="0"><div>${items.map(row)}</div></div>`}
    ${waiting.length > 0 && html`<p class="hint">${why(waiting[0], waiting.length)}</p>`}
  </div>`;
}

/** What waits for a group that has no conversation to show it in. It is above every screen. */
export function Strays() {
  const groups = new Set(state.outbox.map((/** @type {Item} */ item) => item.group));
  acceptedGroups().forEach(({ id }) => groups.delete(id));
  if (state.link !== "up" || groups.size === 0) return null;
  return html`<div class="strays">
    ${[...groups].map((id) => html`<${Outbox} key=${id} group=${{ id }} />`)}
  </div>`;
}
