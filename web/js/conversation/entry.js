// One entry of the timeline: a message, or a notice about the group.

import { openMessage } from "../dialogs/message.js";
import { openMyPosition } from "../dialogs/position.js";
import { state } from "../state.js";
import { Component, classes, html } from "../ui.js";
import { hue } from "../widgets/avatar.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { gist, messageOf, notice } from "../words/entries.js";
import { deliveryMark, hasSeat } from "../words/network.js";
import { isMe, nameOf, who, whom } from "../words/people.js";
import { coordinates, wayTo } from "../words/position.js";
import { ago, count, sentAt } from "../words/text.js";

export class Entry extends Component {
  /** Every refresh brings the whole page again, and drawing all of it made scrolling stutter. */
  shouldComponentUpdate(next) {
    return looks(next) !== this.drawn;
  }

  render(props) {
    this.drawn = looks(props);
    const { entry, group, continues, followsGap, startsUnread, found } = props;
    const message = messageOf(entry);
    return html`
      <li data-place=${entry.place} class=${classes({ continues, found })}>
        ${startsUnread && html`<p class="divider">New</p>`}
        ${followsGap && html`<p class="gap"><${Icon} name="warning" />An earlier message from ${whom(group, message.sender)} is missing.</p>`}
        ${message ? html`<${Message} message=${message} ...${props} />` : html`<p class="notice">${notice(group, entry)}</p>`}
      </li>
    `;
  }
}

/** All that can change in how an entry looks. What a message says never does. */
function looks({ group, entry, continues, followsGap, startsUnread, found }) {
  const message = messageOf(entry);
  if (!message) return notice(group, entry);
  const { quoted, delivery } = entry;
  return [
    who(group, message.sender),
    quoted && who(group, quoted.sender),
    delivery && deliveryMark(group, delivery).short,
    message.content.position && way(message.content.position),
    // At midnight, a time gets its date.
    new Date().getDate(),
    hasSeat(group),
    continues,
    followsGap,
    startsUnread,
    found,
  ].join();
}

function Message({ group, entry, message, continues, onReply, onShow }) {
  const { sender, content, after_removal } = message;
  const mine = isMe(sender);
  const mark = entry.delivery && deliveryMark(group, entry.delivery);
  const open = () => openMessage(group, entry, { onReply, onShow });
  function onKeyDown(event) {
    if (event.key !== "Enter" || event.target !== event.currentTarget) return;
    event.preventDefault();
    open();
  }
  // A tap anywhere opens it, unless it hit a control or ended a selection.
  const onClick = (event) =>
    !event.target.closest("button") && getSelection().isCollapsed && open();
  const urgent = content.urgent && !after_removal;
  return html`
    <div
      class=${classes({ message: true, mine, urgent, doubtful: after_removal, unsent: entry.delivery?.state === "unsent" })}
    >
      <div class="bubble" tabindex="-1" onClick=${onClick} onKeyDown=${onKeyDown}>
        <b class=${mine || continues ? "unseen" : `sender ${hue(sender)}`}>${who(group, sender)}</b>
        ${urgent && html`<b class="flag"><${Icon} name="warning" />Urgent</b>`}
        ${
          after_removal
            ? html`<p>
                Perhaps sent after ${nameOf(group, sender)} was removed or left, and by someone
                else. Open it to read.
              </p>`
            : html`
                ${content.reply_to && html`<${Quote} group=${group} quoted=${entry.quoted} onShow=${onShow} />`}
                ${content.position && html`<${Place} position=${content.position} mine=${mine} />`}
                ${content.text && html`<p class="text" dir="auto">${content.text}</p>`}
              `
        }
        <p class="meta">
          ${(entry.late || entry.what.late) && html`<span class="tag">Arrived late</span>`}
          ${message.left_out > 0 && html`<span class="tag">Not sent to ${count(message.left_out, "member")}</span>`}
          <span>${sentAt(message.sent_at_unix_s)}</span>
          ${mark && html`<span class="mark"><${Icon} name=${mark.icon} />${mark.short}</span>`}
        </p>
      </div>
      ${hasSeat(group) && html`<${IconButton} icon="reply" label="Reply" tabindex="-1" onClick=${() => onReply(message)} />`}
    </div>
  `;
}

function Quote({ group, quoted, onShow }) {
  if (!quoted) return html`<p class="quote">Replies to a message that is not on this device.</p>`;
  return html`
    <button class="quote lines" tabindex="-1" onClick=${() => onShow(quoted.id)}>
      <b>${who(group, quoted.sender)}</b>
      <span>${quoted.after_removal ? "From a former member" : gist(quoted.content)}</span>
    </button>
  `;
}

function way(position) {
  const { here } = state;
  if (!here) return "How far is it?";
  return `${wayTo(here.position, position)} of where you were ${ago(Date.now() - here.at)}`;
}

function Place({ position, mine }) {
  return html`
    <div class="place">
      <${Icon} name="pin" />
      <div>
        <b>${coordinates(position)}</b>
        ${!mine && html`<button class="link" tabindex="-1" onClick=${openMyPosition}>${way(position)}</button>`}
      </div>
    </div>
  `;
}
