// The panel for the curious: which key is in force, and the forks that led to it.

import { openRefresh } from "../dialogs/group.js";
import { useAnswer } from "../node/hooks.js";
import { state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { EpochTree, byRank } from "../widgets/epoch-tree.js";
import { Icon } from "../widgets/icon.js";
import { Panel } from "../widgets/panel.js";
import { hasSeat, updateSentence } from "../words/network.js";
import { whom } from "../words/people.js";

const MOST_EPOCHS = 40;
const MOST_UPDATES = 5;

export function NetworkPanel({ group }) {
  const epochs = useAnswer(`/groups/${group.id}/epochs`, state.revision) ?? [];
  const mine = group.epoch?.id;
  function tag({ id, isHead }) {
    if (id.hash === mine?.hash) {
      return epochs.some((other) => byRank(other.id, mine) < 0)
        ? t.technical.here
        : t.technical.winner;
    }
    return isHead && (mine && byRank(id, mine) > 0 ? t.technical.lost : t.technical.ahead);
  }
  const again = state.conversations[group.id]?.applied_again ?? [];
  const change = (update) =>
    html`<li key=${update.id}>${updateSentence(group, update, again.includes(update.id))}</li>`;
  return html`
    <${Panel} title=${t.technical.title}>
      <div class="stack padded" tabindex="0">
        <p>${group.to_go > 0 ? t.catchingUp(group.to_go) : t.technical.complete}</p>
        ${
          group.epoch &&
          html`<p class="hint">
            ${t.technical.readers(group.epoch.roster.length)}
            <code>${group.epoch.key_fingerprint.slice(0, 16).replace(/(.{4})\B/g, "$1 ")}</code>.
          </p>`
        }
        ${hasSeat(group) && html`<button onClick=${() => openRefresh(group)}><${Icon} name="key" />${t.technical.refreshKeys}</button>`}
        <h3>${t.technical.epochs}</h3>
        <p class="hint">${t.technical.epochsNote}</p>
        <${EpochTree}
          epochs=${epochs}
          most=${MOST_EPOCHS}
          nameOf=${(id) => whom(group, id)}
          live=${(epoch) => epoch.on_my_branch}
          tag=${tag}
        />
        ${
          state.updates.length > 0 &&
          html`<h3>${t.technical.changes}</h3>
            <ul class="stack hint">
              ${state.updates.slice(-MOST_UPDATES).reverse().map(change)}
            </ul>`
        }
      </div>
    <//>
  `;
}
