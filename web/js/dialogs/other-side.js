// @ts-check
// Whether to take what people who had been removed have done to the group, perhaps beyond a split.

import { api } from "../node/api.js";
import { openDialog } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { CommandDialog } from "../widgets/dialog.js";
import { listOf } from "../words/people.js";
import { span } from "../words/text.js";

/**
 * @typedef {object} Side
 * @property {string} id
 * @property {string[]} authors
 * @property {string[]} adds
 * @property {string[]} removes
 * @property {number | null} keep_s
 * @property {Record<string, string>} names
 */
/** @typedef {{ id: string, former: { id: string, name: string }[], other_side: Side }} Group */

/**
 * Names all of these people, also those whom only the other side has had.
 * @param {Group} group
 * @param {string[]} people
 */
function named(group, people) {
  const strangers = Object.entries(group.other_side.names).map(([id, name]) => ({ id, name }));
  return listOf({ ...group, former: [...group.former, ...strangers] }, people, people.length);
}

/**
 * The answer is to the question as it was shown. If that has changed, the node refuses it.
 * @param {Group} group
 * @param {boolean} take
 */
function open(group, take) {
  const { id, authors, adds, removes, keep_s } = group.other_side;
  const words = t.otherSide;
  const command = () => api.post(`/groups/${group.id}/other-side`, { id, take });
  const [title, verb] = take ? [words.takeTitle, words.take] : [words.shutTitle, words.shutOut];
  openDialog(
    () => html`
      <${CommandDialog} ...${{ title, verb, command }} danger=${!take}>
        ${removes.length > 0 && html`<p>${words.removes(named(group, removes))}</p>`}
        ${adds.length > 0 && html`<p>${words.adds(named(group, adds))}</p>`}
        ${keep_s && html`<p>${words.keeps(span(keep_s))}</p>`}
        <p>${(take ? words.takeNote : words.shutNote)(named(group, authors))}</p>
      <//>
    `,
  );
}

/** @param {Group} group */
export const otherSideBanner = (group) => ({
  icon: "warning",
  text: t.otherSide.note(named(group, group.other_side.authors)),
  choices: [
    [t.otherSide.look, () => open(group, true)],
    [t.otherSide.refuse, () => open(group, false)],
  ],
});
