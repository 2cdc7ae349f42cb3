// All that is known about one message, and what can be done with it.

import { useAnswer } from "../node/hooks.js";
import { closeDialog, groupById, openDialog, state } from "../state.js";
import { html } from "../ui.js";
import { Dialog } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { gist, messageOf } from "../words/entries.js";
import { deliveryMark, hasSeat } from "../words/network.js";
import { listOf, whom } from "../words/people.js";
import { coordinates } from "../words/position.js";
import { count, sentAt } from "../words/text.js";
import { openMyPosition } from "./position.js";

const MOST_HOLDERS = 20;

export const openMessage = (group, entry, handlers) =>
  openDialog(() => html`<${MessageDialog} groupId=${group.id} entry=${entry} ...${handlers} />`);

function MessageDialog({ groupId, entry, onReply, onShow }) {
  const group = groupById(groupId);
  const message = messageOf(entry);
  const { sender, content, after_removal } = message;
  // The dialog has to be gone first, or it would take the focus back.
  const closeAnd = (action) => () => {
    closeDialog();
    setTimeout(action);
  };
  return html`
    <${Dialog} title="From ${whom(group, sender)}">
      ${after_removal && html`<p class="problem">The sender is no longer a member, and no member has vouched that this message came before that. If the device was lost, someone else may have written it.</p>`}
      <p class="quoted-in-full" dir="auto" tabindex="0">${content.text || gist(content)}</p>
      ${entry.delivery && html`<${Delivery} group=${group} known=${entry.delivery} />`}
      <dl>
        <dt>Written</dt>
        <dd>${sentAt(message.sent_at_unix_s)}, by the sender's clock</dd>
        ${
          content.position &&
          html`<dt>Position</dt>
            <dd>${coordinates(content.position)}</dd>`
        }
        ${
          message.left_out > 0 &&
          html`<dt>Not sent to all</dt>
            <dd>
              ${count(message.left_out, "member")} can't read it. They may have joined since it was
              written, or the sender may have left them out on purpose.
            </dd>`
        }
        ${
          entry.what.ahead &&
          html`<dt>An earlier message is missing</dt>
            <dd>
              No one in reach has it, and it may change what this one means. If it comes, it will
              appear above this one.
            </dd>`
        }
        ${
          entry.what.late &&
          html`<dt>Out of order</dt>
            <dd>
              It came after later ones, because the sender's device was restored from a backup.
            </dd>`
        }
        ${
          entry.late &&
          html`<dt>Arrived late</dt>
            <dd>You had read past its place before it came.</dd>`
        }
      </dl>
      <div class="buttons">
        ${content.position && html`<button onClick=${openMyPosition}>Set my position</button>`}
        ${entry.quoted && html`<button onClick=${closeAnd(() => onShow(entry.quoted.id))}>Show what it answers</button>`}
        ${hasSeat(group) && html`<button class="primary" autofocus onClick=${closeAnd(() => onReply(message))}><${Icon} name="reply" />Reply</button>`}
      </div>
    <//>
  `;
}

function Delivery({ group, known }) {
  // More members confirm a message after its state has last changed.
  const delivery = useAnswer(`/groups/${group.id}/messages/${known.id}`, state.revision) ?? known;
  const { icon, short, long } = deliveryMark(group, delivery);
  const { holders } = delivery;
  return html`
    <div>
      <b class="mark"><${Icon} name=${icon} />${short}</b>
      <p class="hint">${long}</p>
    </div>
    ${
      holders.length > 0 &&
      html`<dl>
        <dt>Confirmed by</dt>
        <dd>${listOf(group, holders, MOST_HOLDERS)}</dd>
      </dl>`
    }
  `;
}
