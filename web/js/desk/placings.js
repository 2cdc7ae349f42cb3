// @ts-check
// What both screens show: the groups that a desk gives someone, and a request's digits.

import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { isolated } from "../words/text.js";

/** @typedef {{ name: string, is_left: boolean }} Placing */

/** @param {Placing[]} groups */
const names = (groups) => groups.map(({ name }) => isolated(name)).join(", ");

/**
 * A volunteer can do nothing about one that is left, unless it waits for a member to confirm a replacement.
 * @param {{ groups: Placing[], isOwn?: boolean, isReplacement?: boolean }} props
 */
export function Placings({ groups, isOwn, isReplacement }) {
  const left = groups.filter((group) => group.is_left);
  const later = isReplacement ? t.desk.onceConfirmed : t.desk.later;
  return html`
    ${groups.length > 0 && html`<p>${t.desk.groups(names(groups))}</p>`}
    ${left.length > 0 && html`<p class="hint">${(isOwn ? later : t.desk.left)(names(left))}</p>`}
  `;
}

/** @param {string} code */
export const spaced = (code) => `${code.slice(0, 3)} ${code.slice(3)}`;

/** @param {{ code: string }} props */
export const ShortCode = ({ code }) => html`<code class="digits large">${spaced(code)}</code>`;
