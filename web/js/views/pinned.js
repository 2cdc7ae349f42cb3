// Urgent messages and orders, which stay above every screen until each has had its own tap.

import { silence } from "../alerts.js";
import { ReplacedLine } from "../dialogs/handover.js";
import { openMessage } from "../dialogs/message.js";
import { settle } from "../node/commands.js";
import { useCommand, useSettled } from "../node/hooks.js";
import { acceptedGroups, closeDialog, go, groupById, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { classes, html } from "../ui.js";
import { Dialog, Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { gistOf, messageOf, placeName } from "../words/entries.js";
import { nameOf, titleOf } from "../words/people.js";
import { sentAt } from "../words/text.js";
import { lead } from "../words/versions.js";

/** A longer text may not fit the bar, and is not to be answered half read. */
const LONGEST_IN_BAR = 100;

const conversations = () => acceptedGroups().flatMap(({ id }) => state.conversations[id] ?? []);
export const isUrgent = (entry) => messageOf(entry).content.urgent;

/** The most pressing first. */
export const pinnedEntries = () =>
  conversations()
    .flatMap(({ pinned }) => pinned)
    .sort((a, b) => isUrgent(b) - isUrgent(a) || b.arrival - a.arrival);

export function PinnedBar({ except = () => false }) {
  const first = pinnedEntries().find((entry) => !except(entry));
  if (!first) return null;
  const more = conversations().reduce((sum, each) => sum + each.pinned_count, -1);
  return html`<${Pinned}
    key=${first.arrival}
    entry=${first}
    more=${more}
    order=${state.sos.length}
  />`;
}

function PinnedList() {
  const entries = pinnedEntries();
  // Whenever the list changes, its rows move, and all of them have to settle again.
  const order = entries.map(({ arrival }) => arrival).join();
  return html`
    <${Dialog} title=${t.waitingForYou} shows=${() => true}>
      ${entries.map((entry) => html`<${Pinned} key=${entry.arrival} entry=${entry} order=${order} />`)}
      ${entries.length === 0 && html`<p class="hint">${t.nothingWaits}</p>`}
    <//>
  `;
}

function Pinned({ entry, more, order }) {
  const { run, busy, error } = useCommand();
  const isSettled = useSettled(order);

  const group = groupById(entry.group);
  const { id, sender, content, sent_at_unix_s } = messageOf(entry);
  const isOrder = entry.pin === "asked";
  const heading = isOrder ? (content.urgent ? t.urgentOrderIn : t.orderIn) : t.urgentIn;
  const isLong = content.text.length > LONGEST_IN_BAR;
  function show() {
    silence(id);
    closeDialog();
    go({ group: group.id, message: id });
    if (!isOrder) run(() => settle(entry));
  }
  const answer = () => (isLong ? openMessage(entry) : run(() => settle(entry)));
  return html`
    <div class=${classes({ pinned: true, "urgent-alert": content.urgent })}>
      <button class="row" onClick=${show}>
        <${Icon} name=${content.urgent ? "warning" : "order"} />
        <span class="lines">
          <b class="beside"
            ><span class="cut">${heading(titleOf(group))}</span
            ><time>${sentAt(sent_at_unix_s)}</time></b
          >
          <span class=${isLong ? "excerpt" : "wraps"}
            ><i>${nameOf(group, sender)}</i>:
            ${lead(messageOf(entry), entry.fate)}${gistOf(messageOf(entry))}</span
          >
          <${ReplacedLine} entry=${entry} />
          ${entry.what.ahead && html`<b class="wraps">${t.gapTitle}</b>`}
          ${entry.what.late && html`<b class="wraps">${t.arrivedLate}</b>`}
          ${content.text && content.position && html`<span>${placeName(content.position)}</span>`}
        </span>
      </button>
      <div class="buttons">
        ${more > 0 && html`<button class="more" onClick=${() => openDialog(PinnedList)}>${t.morePinned(more)}</button>`}
        <button class="answer" disabled=${busy || !isSettled} onClick=${answer}>
          ${isLong ? t.readAll : isOrder ? t.acknowledge : t.seen}
        </button>
      </div>
      <${Problem} error=${error} />
    </div>
  `;
}
