// One entry of the timeline: a message, or a notice about the group.

import { openUnable } from "../dialogs/corrections.js";
import { HandoverNote, SharedQuote } from "../dialogs/handover.js";
import { openMessage } from "../dialogs/message.js";
import { openMyPosition } from "../dialogs/position.js";
import { InheritedFile, MessageFile } from "../files/view.js";
import { settle } from "../node/commands.js";
import { replyTo } from "../node/drafts.js";
import { useCommand } from "../node/hooks.js";
import { state } from "../state.js";
import { t } from "../strings/index.js";
import { Component, classes, html } from "../ui.js";
import { hue } from "../widgets/avatar.js";
import { Seal } from "../widgets/credentials.js";
import { Problem } from "../widgets/dialog.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { UserText } from "../widgets/user-text.js";
import {
  asksMe,
  gistOf,
  messageOf,
  notice,
  owesAnswer,
  placeName,
  tallyOf,
} from "../words/entries.js";
import { deliveryMark, mayWrite } from "../words/network.js";
import { isMe, listOf, nameOf, personIn, who, whom } from "../words/people.js";
import { wayTo } from "../words/position.js";
import { ago, sentAt } from "../words/text.js";
import {
  changeOf,
  fateOf,
  handoverOf,
  isCancellation,
  isVoid,
  lead,
  revisionOf,
  sosOf,
} from "../words/versions.js";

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
        ${startsUnread && html`<p class="divider">${t.newDivider}</p>`}
        ${followsGap && html`<p class="gap"><${Icon} name="warning" />${t.gap(whom(group, message.sender))}</p>`}
        ${message ? html`<${Message} message=${message} ...${props} />` : html`<p class="notice">${notice(group, entry)}</p>`}
      </li>
    `;
  }
}

/** All that can change in how an entry looks. What a message says never does. */
function looks({ group, entry, continues, followsGap, startsUnread, found }) {
  const message = messageOf(entry);
  if (!message) return notice(group, entry);
  const { position, mentions } = message.content;
  const { verified, is_lost } = personIn(group, message.sender) ?? {};
  return [
    who(group, message.sender),
    Boolean(verified),
    is_lost,
    message.after_removal,
    entry.quoted?.after_removal,
    entry.quoted && who(group, entry.quoted.sender),
    mentions.length > 0 && listOf(group, mentions),
    markOf(group, entry)?.short,
    position && placeName(position) + way(position),
    // At midnight, a time gets its date.
    new Date().getDate(),
    mayWrite(group),
    entry.pin,
    entry.is_with_carrier,
    entry.answered,
    entry.unable,
    entry.answer_waits && listOf(group, [message.sender]),
    entry.left_out.length > 0 && listOf(group, entry.left_out),
    // These ask the node for themselves.
    handoverOf(message) && state.omissions,
    (handoverOf(message) || revisionOf(message) || message.content.reply_to) && [
      state.amendments,
      state.erasures,
    ],
    JSON.stringify([entry.fate, entry.quoted_fate, entry.replaces?.id]),
    asksMe(group, message),
    continues,
    followsGap,
    startsUnread,
    found,
  ].join();
}

/** For an order that is on its way, all that counts is who has acknowledged it. */
function markOf(group, entry) {
  const { delivery, tally } = entry;
  if (!delivery) return undefined;
  const isOut =
    delivery.state === "saved" ||
    delivery.holders.length > 0 ||
    tally?.acknowledged + tally?.unable > 0;
  if (!isOut || !messageOf(entry).content.acknowledge) return deliveryMark(group, delivery);
  if (!tally) return { icon: "order", short: t.whoAcknowledged };
  const { acknowledged, asked } = tally;
  const isDone = asked > 0 && acknowledged === asked;
  return { icon: isDone ? "checks" : "order", short: tallyOf(tally) };
}

function Message({ group, entry, message, continues, onShow }) {
  const { sender, content, after_removal } = message;
  const mine = isMe(sender);
  const mark = markOf(group, entry);
  function onKeyDown(event) {
    if (event.key !== "Enter" || event.target !== event.currentTarget) return;
    event.preventDefault();
    openMessage(entry);
  }
  // A tap anywhere opens it, unless it hit a control or ended a selection.
  const onClick = (event) =>
    !event.target.closest("button, input") && getSelection().isCollapsed && openMessage(entry);
  const isStruck = isVoid(entry.fate);
  const holds = !after_removal && !isStruck;
  const sos = sosOf(message);
  const urgent = content.urgent && holds && (!sos || sos.step === "raise");
  const order = content.acknowledge && holds && !isCancellation(message);
  const forMe = holds && (asksMe(group, message) || content.mentions.some(isMe));
  const unsent = entry.delivery?.state === "unsent";
  return html`
    <div
      class=${classes({ message: true, mine, urgent, "for-me": forMe, doubtful: after_removal, unsent, struck: isStruck })}
    >
      <div class="bubble" tabindex="-1" onClick=${onClick} onKeyDown=${onKeyDown}>
        <b class=${mine || continues ? "unseen" : `sender ${hue(sender)}`}
          >${!mine && html`<${Seal} person=${personIn(group, sender)} />`}${who(group, sender)}</b
        >
        ${
          after_removal
            ? html`<p>${t.afterRemoval(nameOf(group, sender))}</p>`
            : html`
                <p class="flags">
                  ${entry.fate && html`<b class="flag"><${Icon} name="warning" />${fateOf(message, entry.fate)}</b>`}
                  ${changeOf(message) && html`<b class="flag">${changeOf(message)}</b>`}
                  ${urgent && !sos && html`<b class="flag alarm"><${Icon} name="warning" />${t.urgent}</b>`}
                  ${order && html`<b class="flag"><${Icon} name="order" />${t.order}</b>`}
                  ${content.mentions.length > 0 && html`<b class="flag">${t.to(listOf(group, content.mentions))}</b>`}
                </p>
                ${revisionOf(message) && html`<${Replaced} group=${group} revision=${revisionOf(message)} earlier=${entry.replaces} onShow=${onShow} />`}
                ${content.reply_to && html`<${Quote} group=${group} id=${content.reply_to} quoted=${entry.quoted} fate=${entry.quoted_fate} onShow=${onShow} />`}
                <${MessageFile}
                  group=${group}
                  message=${message}
                  isWithdrawn=${entry.fate?.state === "withdrawn"}
                />
                ${revisionOf(message) && !entry.replaces && html`<${InheritedFile} group=${group} message=${message} fate=${entry.fate} />`}
                <${HandoverNote} group=${group} entry=${entry} />
                ${content.position && html`<${Place} position=${content.position} mine=${mine} />`}
                ${content.text && html`<p class="text" dir="auto"><${UserText} text=${content.text} /></p>`}
                ${message.extensions?.some((it) => it.unknown) && html`<p class="quote">${t.unknownPart}</p>`}
                ${owesAnswer(group, entry) && html`<${Acknowledge} entry=${entry} />`}
              `
        }
        <p class="meta">
          ${(entry.late || entry.what.late) && html`<span class="tag">${t.arrivedLate}</span>`}
          ${message.left_out > 0 && html`<span class="tag">${t.notSentTo(message.left_out)}</span>`}
          ${entry.left_out.length > 0 && html`<span class="tag">${t.notSentToThem(listOf(group, entry.left_out))}</span>`}
          <span>${sentAt(message.sent_at_unix_s)}</span>
          ${mark && html`<span class="mark"><${Icon} name=${mark.icon} />${mark.short}</span>`}
          ${entry.is_with_carrier && mark?.icon !== "checks" && html`<span class="mark"><${Icon} name="mail" />${t.withCarrier}</span>`}
          ${entry.answered && html`<span class="mark"><${Icon} name="check" />${t.youAcknowledged}</span>`}
          ${entry.unable && html`<span class="mark"><${Icon} name="close" />${t.youAreUnable}</span>`}
          ${entry.answer_waits && html`<span class="tag">${t.answerWaits(nameOf(group, sender))}</span>`}
        </p>
      </div>
      ${mayWrite(group) && html`<${IconButton} icon="reply" label=${t.reply} tabindex="-1" onClick=${() => replyTo(group.id, message)} />`}
    </div>
  `;
}

function Acknowledge({ entry }) {
  const { run, busy, error } = useCommand();
  return html`
    <button
      class="primary"
      tabindex="-1"
      disabled=${busy}
      onClick=${() => run(() => settle(entry))}
    >
      ${t.acknowledge}
    </button>
    ${!entry.unable && html`<button tabindex="-1" onClick=${() => openUnable(entry)}>${t.changes.unable}</button>`}
    <${Problem} error=${error} />
  `;
}

function Replaced({ group, revision, earlier, onShow }) {
  const id = revision.replaces?.[0] ?? revision.of;
  if (!earlier)
    return html`<${SharedQuote} group=${group} id=${id} missing=${t.replacedMissing} />`;
  return html`<button class="quote lines" tabindex="-1" onClick=${() => onShow(earlier.id)}>
    <s>${earlier.after_removal ? t.fromFormerMember : lead(earlier) + gistOf(earlier)}</s>
  </button>`;
}

function Quote({ group, id, quoted, fate, onShow }) {
  if (!quoted) return html`<${SharedQuote} group=${group} id=${id} missing=${t.quoteMissing} />`;
  return html`
    <button class="quote lines" tabindex="-1" onClick=${() => onShow(quoted.id)}>
      <b>${who(group, quoted.sender)}</b>
      <span
        >${quoted.after_removal ? t.fromFormerMember : lead(quoted, fate) + gistOf(quoted)}</span
      >
    </button>
  `;
}

function way(position) {
  const { here } = state;
  return here ? t.wayFromYou(wayTo(here.position, position), ago(Date.now() - here.at)) : t.howFar;
}

function Place({ position, mine }) {
  return html`
    <div class="place">
      <${Icon} name="pin" />
      <div>
        <b>${placeName(position)}</b>
        ${!mine && html`<button class="link" tabindex="-1" onClick=${openMyPosition}>${way(position)}</button>`}
      </div>
    </div>
  `;
}
