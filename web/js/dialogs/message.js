// All that is known about one message, and what can be done with it.

import { silence } from "../alerts.js";
import { WhyWaiting, isHeldUp } from "../conversation/banners.js";
import { InheritedFile, MessageFile } from "../files/view.js";
import { api } from "../node/api.js";
import { settle, writeTo } from "../node/commands.js";
import { replyTo } from "../node/drafts.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { closeDialog, go, groupById, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Dialog, Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { UserText } from "../widgets/user-text.js";
import { asksMe, gist, messageOf, owesAnswer } from "../words/entries.js";
import { deliveryMark, mayWrite } from "../words/network.js";
import { isMe, listOf, nameOf, partnerIn, personIn } from "../words/people.js";
import { NOTATIONS } from "../words/position.js";
import { sentAt } from "../words/text.js";
import { isCancellation, isVoid, lead } from "../words/versions.js";
import { Changes } from "./corrections.js";
import { ForwardButton } from "./forward.js";
import { HandoverNote, ReplacedLine } from "./handover.js";
import { MessageMark } from "./log.js";
import { openOn } from "./on-message.js";
import { Oversight } from "./orders.js";
import { openMyPosition } from "./position.js";
import { RollCall } from "./roll-call.js";

export function openMessage(entry) {
  silence(messageOf(entry).id);
  openOn(entry, MessageDialog);
}

function MessageDialog({ entry }) {
  const { run, busy, error } = useCommand();
  const group = groupById(entry.group);
  const message = messageOf(entry);
  const { sender, content, after_removal } = message;
  const mine = isMe(sender);
  const waits = !mine && (entry.pin || owesAnswer(group, entry));
  const oversees =
    !mine && content.acknowledge && !after_removal && group.authority.admins.some(isMe);
  const canWrite = !mine && !partnerIn(group) && personIn(group, sender)?.seat === "standing";
  // The dialog has to be gone first, or it would take the focus back.
  const closeAnd = (action) => () => {
    closeDialog();
    setTimeout(action);
  };
  const runAndClose = (work) => async () => (await run(work)) && closeDialog();
  function reply() {
    if (state.route.group !== group.id) go({ group: group.id, message: message.id });
    replyTo(group.id, message);
  }
  return html`
    <${Dialog}
      title=${mine ? t.yourMessage : t.from(nameOf(group, sender))}
      shows=${(it) => it.arrival === entry.arrival}
    >
      ${after_removal && html`<p class="problem">${t.afterRemovalNote}</p>`}
      <${MessageFile} group=${group} message=${message} inFull />
      <${InheritedFile}
        key=${message.id}
        group=${group}
        message=${message}
        fate=${entry.fate}
        inFull
      />
      <p
        class="quoted-in-full"
        dir="auto"
        tabindex="0"
        hidden=${!content.text && !content.position && !lead(message)}
      >
        <${UserText} text=${lead(message) + (content.text || gist(content))} />
      </p>
      ${!entry.replaces && html`<${ReplacedLine} entry=${entry} />`}
      <${HandoverNote} group=${group} entry=${entry} />
      <${Changes} entry=${entry} />
      ${!mine && content.mentions.length > 0 && html`<b>${t.to(listOf(group, content.mentions, Infinity))}</b>`}
      ${mine && html`<${Delivery} group=${group} message=${message} known=${entry.delivery} />`}
      ${oversees && html`<${Oversight} group=${group} order=${message} holds=${!isVoid(entry.fate) && !isCancellation(message)} />`}
      <${Facts} entry=${entry} message=${message} />
      ${entry.answer_waits && html`<b class="mark"><${Icon} name="clock" />${t.answerWaits(nameOf(group, sender))}</b>`}
      ${entry.answer_waits && isHeldUp(group) && html`<${WhyWaiting} group=${group} />`}
      ${asksMe(group, message) && !entry.unable && html`<p class="hint">${t.acknowledgeNote(nameOf(group, sender))}</p>`}
      <${MessageMark} id=${message.id} />
      <${Problem} error=${error} />
      <div class="buttons even">
        ${content.position && html`<button onClick=${openMyPosition}>${t.setMyPosition}</button>`}
        ${content.position && html`<button onClick=${closeAnd(() => go({ group: group.id, panel: "map", spot: content.position }))}>${t.map.show}</button>`}
        ${entry.quoted && html`<button onClick=${closeAnd(() => go({ group: group.id, message: entry.quoted.id }))}>${t.showAnswered}</button>`}
        <${ForwardButton} entry=${entry} />
        ${canWrite && html`<button disabled=${busy} onClick=${runAndClose(() => writeTo(sender))}>${t.writePrivately}</button>`}
        ${mayWrite(group) && html`<button class=${waits || mine ? "" : "primary"} autofocus=${!mine && !waits} onClick=${closeAnd(reply)}><${Icon} name="reply" />${t.reply}</button>`}
        ${waits && html`<button class="primary wide" disabled=${busy} onClick=${runAndClose(() => settle(entry))}>${owesAnswer(group, entry) ? t.acknowledge : t.seen}</button>`}
      </div>
    <//>
  `;
}

function Facts({ entry, message: { content, left_out, sent_at_unix_s } }) {
  const { position } = content;
  const notations = position ? Object.entries(NOTATIONS) : [];
  const facts = [
    ...notations.map(([name, write]) => [t.notation[name], write(position)]),
    [t.written, t.bySendersClock(sentAt(sent_at_unix_s))],
    left_out > 0 && [t.notSentToAll, t.notSentToAllNote(left_out)],
    entry.what.ahead && [t.gapTitle, t.gapNote],
    entry.what.late && [t.outOfOrder, t.outOfOrderNote],
    entry.late && [t.arrivedLate, t.arrivedLateNote],
  ];
  return html`<dl>
    ${facts.filter(Boolean).map(
      ([term, text]) =>
        html`<dt>${term}</dt>
          <dd>${text}</dd>`,
    )}
  </dl>`;
}

function Delivery({ group, message, known }) {
  // A message goes on its way while this is open.
  const delivery = useAnswer(`/groups/${group.id}/messages/${message.id}`, state.revision) ?? known;
  const mark = delivery && deliveryMark(group, delivery);
  if (delivery?.state.waiting || delivery?.state === "unsent") {
    return html`<div>
      <b class="mark"><${Icon} name=${mark.icon} />${mark.short}</b>
      <p class="hint">${delivery.state.waiting ? t.onlyHere : mark.long}</p>
      ${delivery.state.waiting && html`<${WhyWaiting} group=${group} reason=${delivery.state.waiting} />`}
    </div>`;
  }
  // By mail, an answer can come with no receipt.
  const note = ({ reached, acknowledged, unable }) =>
    (delivery?.holders.length > 0 || [reached, acknowledged, unable].flat().length === 0) &&
    mark?.long;
  return html`<${RollCall} group=${group} message=${message} note=${note} />`;
}
