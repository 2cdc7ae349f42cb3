// @ts-check
// Counts of what is unread: beside a group, and on the way back to the list where that is hidden.

import { acceptedGroups, go, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { partnerIn } from "../words/people.js";
import { number } from "../words/text.js";
import { Icon } from "./icon.js";

/** @typedef {{ unread: number, urgent: number, for_me: number }} Counts */

/** @param {Counts} counts */
export const Badge = ({ unread, urgent, for_me }) =>
  unread > 0 &&
  html`<span class="badge ${urgent ? "urgent" : ""}">
    ${urgent > 0 && html`<${Icon} name="warning" />`}
    ${for_me > 0 && html`<${Icon} name="at" />`}${number(unread)}
    <span class="unseen"> ${t.unread(urgent, for_me)}</span>
  </span>`;

/**
 * The sum of all groups but one. All that is written privately is for the user.
 * @param {string | null} except
 */
function countsBut(except) {
  const sum = { unread: 0, urgent: 0, for_me: 0 };
  for (const group of acceptedGroups()) {
    /** @type {Counts | undefined} */
    const counts = Object(state.conversations)[Object(group).id];
    if (!counts || Object(group).id === except) continue;
    sum.unread += counts.unread;
    sum.urgent += counts.urgent;
    sum.for_me += partnerIn(group) ? counts.unread : counts.for_me;
  }
  return sum;
}

export const BackButton = () => html`
  <button type="button" class="round back" title=${t.allGroups} onClick=${() => go({})}>
    <${Icon} name="back" /><span class="unseen">${t.allGroups}</span>
    <${Badge} ...${countsBut(state.route.group)} />
  </button>
`;

/** For a panel, which on a phone hides the open conversation too. */
export function UnreadElsewhere() {
  const counts = countsBut(null);
  if (counts.unread === 0) return null;
  return html`<button type="button" class="round elsewhere" onClick=${() => go({})}>
    <span class="unseen">${t.groups}</span> <${Badge} ...${counts} />
  </button>`;
}
