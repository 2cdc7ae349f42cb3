// The user's own orders, above the conversation, each with how many have acknowledged it.

import { openMessage } from "../dialogs/message.js";
import { settle } from "../node/commands.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { state } from "../state.js";
import { t } from "../strings/index.js";
import { classes, html } from "../ui.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { gistOf, messageOf, tallyOf, withdrawnBy } from "../words/entries.js";
import { lead } from "../words/versions.js";

export const MyOrders = ({ orders }) =>
  orders.map((entry) => html`<${MyOrder} key=${entry.arrival} entry=${entry} />`);

function MyOrder({ entry }) {
  const { run } = useCommand();
  const { id } = messageOf(entry);
  const roll = useAnswer(`/groups/${entry.group}/messages/${id}/roll-call`, state.revision);
  const done = roll?.acknowledged.length;
  const awaited = roll?.awaited.length + (roll?.gone?.length ?? 0);
  const unable = roll?.unable.length;
  const isDone = done > 0 && awaited + unable === 0;
  return html`
    <div class=${classes({ "my-order": true, beside: true, done: isDone })}>
      <button class="row" onClick=${() => openMessage(entry)}>
        <${Icon} name=${isDone ? "checks" : "order"} />
        <span class="lines">
          <b
            >${roll ? tallyOf({ acknowledged: done, unable, asked: done + unable + awaited }) : t.whoAcknowledged}</b
          >
          <span
            >${lead(messageOf(entry), entry.fate)}${gistOf(messageOf(entry))}${withdrawnBy(entry)}</span
          >
        </span>
      </button>
      <${IconButton}
        icon="close"
        label=${t.stopFollowing}
        onClick=${() => run(() => settle(entry))}
      />
    </div>
  `;
}
