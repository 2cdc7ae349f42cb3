// @ts-check
// The open orders of all groups, and what an admin or a relief can do about another's.

import { api } from "../node/api.js";
import { useCommand } from "../node/hooks.js";
import { closeDialog, go, groupById, openDialog } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { CommandDialog, Dialog, Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { useRetryKey } from "../widgets/text-field.js";
import { UserText } from "../widgets/user-text.js";
import { gist, messageOf, tallyOf } from "../words/entries.js";
import { isMe, nameOf, titleOf } from "../words/people.js";
import { sentAt, wellFormed } from "../words/text.js";
import { RollCall, useAsking } from "./roll-call.js";

/**
 * @typedef {{ id: string, sender: string, content: any }} Order
 * @typedef {{ acknowledged: number, unable: number, awaited: number }} Counts
 * @typedef {Order & { group: string, sent_at_unix_s: number, cancels: string | null, awaits_answer: boolean, is_unconfirmed: boolean, answers: Counts | null }} OpenOrder
 */

const ASK_EVERY_MS = 2000;

/** @type {(order: OpenOrder) => { id: string } | undefined} */
const groupOf = (order) => groupById(order.group);

const openOrders = () => openDialog(Orders);

export const OrdersRow = () =>
  html`<button class="row" onClick=${openOrders}>
    <${Icon} name="order" />${t.orders.title}
  </button>`;

function Orders() {
  /** @type {OpenOrder[] | null} */
  const all = useAsking("/orders", ASK_EVERY_MS);
  return html`
    <${Dialog} title=${t.orders.title}>
      ${all?.length === 0 && html`<p class="hint">${t.orders.none}</p>`}
      <ul>
        ${all?.map((order) => html`<${OrderRow} key=${order.id} order=${order} />`)}
      </ul>
    <//>
  `;
}

/** @param {{ order: OpenOrder }} props */
function OrderRow({ order }) {
  const { id, sender, content, answers } = order;
  const group = groupOf(order);
  if (!group) return null;
  const show = () => (closeDialog(), go({ group: group.id, message: id }));
  const oversee = () => openDialog(() => html`<${Overseen} order=${order} />`);
  const states = [
    order.cancels && t.orders.cancels,
    order.is_unconfirmed && t.fates.unknown,
    order.awaits_answer && t.orders.waitsForYou,
    answers &&
      tallyOf({ ...answers, asked: answers.acknowledged + answers.unable + answers.awaited }),
  ];
  return html`<li>
    <button class="row" onClick=${answers ? oversee : show}>
      <${Icon} name=${content.urgent ? "warning" : "order"} />
      <span class="lines">
        <b class="wraps">${gist(content) || t.orderTitle}</b>
        <small
          >${titleOf(group)} · ${nameOf(group, sender)} · ${sentAt(order.sent_at_unix_s)}</small
        >
        <small class="wraps">${states.filter(Boolean).join(" · ")}</small>
      </span>
    </button>
  </li>`;
}

/** @param {{ order: OpenOrder }} props */
function Overseen({ order }) {
  const { run, busy, error } = useCommand();
  const group = groupOf(order);
  if (!group) return html`<${Orders} />`;
  /** @param {any} entry */
  const shows = (entry) => messageOf(entry).id === order.id;
  const acknowledge = () =>
    api.post(`/groups/${group.id}/messages/${order.id}/acknowledge`, undefined).then(openOrders);
  return html`
    <${Dialog}
      title=${isMe(order.sender) ? t.yourMessage : t.from(nameOf(group, order.sender))}
      shows=${shows}
    >
      <p class="quoted-in-full" dir="auto" tabindex="0">
        <${UserText} text=${order.content.text || gist(order.content)} />
      </p>
      ${order.awaits_answer && html`<button class="primary" disabled=${busy} onClick=${() => run(acknowledge)}>${t.acknowledge}</button>`}
      <${Problem} error=${error} />
      <${Oversight} group=${group} order=${order} holds=${!order.cancels} />
      <button onClick=${openOrders}>${t.orders.all}</button>
    <//>
  `;
}

/** @param {{ group: { id: string }, order: Order, holds: boolean }} props */
export function Oversight({ group, order, holds }) {
  const callOff = () => openDialog(() => html`<${CallOff} group=${group} order=${order} />`);
  const note = () => !isMe(order.sender) && t.orders.askedNow;
  return html`
    ${holds && html`<button onClick=${callOff}>${t.cancelOrder}</button>`}
    <${RollCall} group=${group} message=${order} note=${note} />
  `;
}

/** @param {{ group: { id: string }, order: Order }} props */
function CallOff({ group, order }) {
  const retry_key = useRetryKey();
  /** @param {{ text: string }} fields */
  const command = ({ text }) =>
    api.post(`/groups/${group.id}/messages/${order.id}/call-off`, {
      text: wellFormed(text.trim()),
      retry_key,
    });
  return html`
    <${CommandDialog} title=${t.cancelOrder} verb=${t.orders.callItOff} command=${command} danger>
      <p class="quoted-in-full" dir="auto">${gist(order.content)}</p>
      <label class="field"
        >${t.reasonIfAny}<input name="text" dir="auto" autocomplete="off"
      /></label>
      <p class="hint">${t.orders.callOffNote}</p>
    <//>
  `;
}
