// @ts-check
// The groups that a desk gives someone, as both screens say them.

import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { isolated } from "../words/text.js";

/** @typedef {{ name: string, is_left: boolean }} Placing */

/** @param {Placing[]} groups */
const names = (groups) => groups.map(({ name }) => isolated(name)).join(", ");

/** @param {{ groups: Placing[] }} props */
export function Placings({ groups }) {
  const left = groups.filter((group) => group.is_left);
  return html`
    ${groups.length > 0 && html`<p>${t.desk.groups(names(groups))}</p>`}
    ${left.length > 0 && html`<p class="hint">${t.desk.left(names(left))}</p>`}
  `;
}
