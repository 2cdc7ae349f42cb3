// The panel for the curious: which key is in force, and the forks that led to it.

import { useAnswer } from "../node/hooks.js";
import { state } from "../state.js";
import { html } from "../ui.js";
import { EpochTree, byRank } from "../widgets/epoch-tree.js";
import { Panel } from "../widgets/panel.js";
import { reach, updateSentence } from "../words/network.js";
import { whom } from "../words/people.js";
import { count, number } from "../words/text.js";

const MOST_EPOCHS = 40;
const MOST_UPDATES = 5;

export function NetworkPanel({ group }) {
  const epochs = useAnswer(`/groups/${group.id}/epochs`, state.revision) ?? [];
  const mine = group.epoch?.id;
  function tag({ id, isHead }) {
    if (id.hash === mine?.hash) {
      return epochs.some((other) => byRank(other.id, mine) < 0) ? "You are here" : "Winner";
    }
    return isHead && (mine && byRank(id, mine) > 0 ? "Lost" : "Ahead of you");
  }
  const again = state.conversations[group.id]?.applied_again ?? [];
  const change = (update) =>
    html`<li key=${update.id}>${updateSentence(group, update, again.includes(update.id))}</li>`;
  return html`
    <${Panel} title="Network and keys">
      <div class="stack padded" tabindex="0">
        <p>
          <b>${reach(group)}.</b>
          ${group.to_go > 0 ? `Catching up, ${number(group.to_go)} to go.` : "This device has every message that it knows of."}
        </p>
        ${
          group.epoch &&
          html`<p class="hint">
            ${count(group.epoch.roster.length, "member")} can read what you send now. The key's
            fingerprint is
            <code>${group.epoch.key_fingerprint.slice(0, 16).replace(/(.{4})\B/g, "$1 ")}</code>.
          </p>`
        }
        <h3>Epochs</h3>
        <p class="hint">
          Each change of members or keys starts an epoch. Changes made apart from each other make
          branches. The highest one wins everywhere, and what the others changed is applied again on
          top of it. Messages from every branch are kept.
        </p>
        <${EpochTree}
          epochs=${epochs}
          most=${MOST_EPOCHS}
          nameOf=${(id) => whom(group, id)}
          live=${(epoch) => epoch.on_my_branch}
          tag=${tag}
        />
        ${
          state.updates.length > 0 &&
          html`<h3>Your latest changes</h3>
            <ul class="stack hint">
              ${state.updates.slice(-MOST_UPDATES).reverse().map(change)}
            </ul>`
        }
      </div>
    <//>
  `;
}
