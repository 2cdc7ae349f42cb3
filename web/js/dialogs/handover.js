// @ts-check
// Sharing a group's last hours with joiners, and reading what has been shared.

import { useFile } from "../files/hooks.js";
import { MessageFile, noteOn } from "../files/view.js";
import { fileOf } from "../files/words.js";
import { api, sleep } from "../node/api.js";
import { useAnswer } from "../node/hooks.js";
import { letJoinersIn } from "../node/outbox.js";
import { change, closeDialog, groupById, latest, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { classes, html, useEffect, useRef, useState } from "../ui.js";
import { hue } from "../widgets/avatar.js";
import { CommandDialog, Dialog, Problem } from "../widgets/dialog.js";
import { useRetryKey } from "../widgets/text-field.js";
import { UserText } from "../widgets/user-text.js";
import { gistOf, messageOf, placeName } from "../words/entries.js";
import { mayWrite } from "../words/network.js";
import { isMe, isMine, listOf, who, whom } from "../words/people.js";
import { sentAt, span } from "../words/text.js";
import { changeOf, handoverOf, lead, revisionOf } from "../words/versions.js";
import { Forward, ForwardButton } from "./forward.js";
import { openOn } from "./on-message.js";

const HOURS = [1, 4, 8, 12, 24, 72];
/** How often, and how many times at most, a handover looks whether the messages before it have gone. */
const [LOOK_MS, MOST_LOOKS] = [200, 10];

/** @typedef {{ id: string }} Group */
/** @typedef {{ group: string, what: unknown }} Entry */

/**
 * The choice of hours to share with some people, of which none is the default, and the way to share them.
 * @param {Group} group
 * @param {string[]} to
 * @param {(people: string[]) => string} nameAll
 */
export function useSharing(group, to, nameAll = (people) => listOf(group, people)) {
  const [[hours, setHours], [plan, setPlan]] = [useState(0), useState(null)];
  const [retry_key, path] = [useRetryKey(), `/groups/${group.id}/handovers`];
  useEffect(() => {
    let isCurrent = hours > 0 && to.length > 0;
    /** @param {unknown} it */
    const show = (it) => isCurrent && setPlan(it);
    setPlan(null);
    if (isCurrent) api.post(`${path}/plan`, { to, hours }).then(show, show);
    return () => (isCurrent = false);
  }, [hours, to.join()]);
  const count = plan?.handover?.messages.length;
  const barred = plan?.barred ?? [];
  const fit = to.filter((it) => !barred.includes(it));
  /** @param {{ target: HTMLSelectElement }} event */
  const onChange = ({ target }) => setHours(Number(target.value));
  const choice = html`
    <label class="field">
      ${t.handover.share}
      <select value=${hours} onChange=${onChange}>
        <option value="0">${t.handover.nothing}</option>
        ${HOURS.map((it) => html`<option value=${it}>${span(it * 3600)}</option>`)}
      </select>
    </label>
    ${plan?.handover && fit.length > 0 && html`<b>${t.handover.plan(count)} ${plan.misdated > 0 && t.handover.misdated(plan.misdated)}</b>`}
    <${Problem} error=${plan?.unopened > 0 && t.handover.unopened} />
    <${Problem} error=${barred.length > 0 && t.handover.barred(nameAll(barred))} />
    <${Problem} error=${plan?.message} />
  `;
  const share = () =>
    count >= 0 && fit.length > 0 && shareSince(group, fit, plan.handover.since_unix_s, retry_key);
  return { choice, share, count, isReady: hours === 0 || count >= 0 };
}

/**
 * Shares all that these people lack since a time, or what has come of it since a handover. The node lists that only now, once they can read what follows.
 * @type {(group: Group, to: string[], since_unix_s: number, retry_key: string, remainder_of?: string) => Promise<void>}
 */
async function shareSince({ id }, to, since_unix_s, retry_key, remainder_of) {
  await letJoinersIn(id);
  for (let look = 1; ; look++, await sleep(LOOK_MS)) {
    const body = { to, since_unix_s, retry_key, remainder_of };
    const sharing = api.post(`/groups/${id}/handovers`, body);
    const error = await sharing.then(
      () => null,
      (/** @type {{ code: string }} */ it) => it,
    );
    if (!error || error.code === "nothing_to_share") return;
    if (error.code !== "not_caught_up" || look === MOST_LOOKS) throw error;
  }
}

/** @type {(group: Group, person: string) => void} */
export const openSharing = (group, person) =>
  openDialog(() => html`<${Sharing} group=${latest(group)} person=${person} />`);

/** @param {{ group: Group, person: string }} props */
function Sharing({ group, person }) {
  const { choice, share, count } = useSharing(group, [person]);
  const title = t.handover.shareWith(whom(group, person));
  return html`<${CommandDialog}
    title=${title}
    verb=${t.handover.verb}
    command=${share}
    disabled=${!count}
    >${choice}<//
  >`;
}

/**
 * What the group is told of a handover, and for those whom it is for, the way to read it.
 * @param {{ group: Group, entry: Entry }} props
 */
export function HandoverNote({ group, entry }) {
  const handover = handoverOf(messageOf(entry));
  if (!handover) return null;
  const { to, since_unix_s, messages } = handover;
  const [open, { id, sender }] = [() => openOn(entry, Shared), messageOf(entry)];
  return html`
    <p class="text">
      ${t.handover.told(messages, sentAt(since_unix_s), listOf(group, to, Infinity))}
    </p>
    ${to.some((it) => isMine(group, it)) && html`<button class="primary" onClick=${open}>${t.handover.read}</button>`}
    ${isMe(sender) && html`<${Remainder} group=${group} id=${id} />`}
  `;
}

/**
 * For a handover of the user's: what has come since that its readers lack too, and the way to share that.
 * @param {{ group: Group, id: string }} props
 */
function Remainder({ group, id }) {
  const path = `/groups/${group.id}/messages/${id}/remainder`;
  const plan = useAnswer(path, useSlowly(state.amendments + state.omissions));
  const { to, since_unix_s, messages = [] } = plan?.handover ?? {};
  if (messages.length === 0 || !mayWrite(group)) return null;
  const text = t.handover.remainder(messages.length, listOf(group, to));
  function Again() {
    const retry_key = useRetryKey();
    const command = () => shareSince(group, to, since_unix_s, retry_key, id);
    return html`<${CommandDialog}
      title=${t.handover.share}
      verb=${t.handover.verb}
      command=${command}
      ><p>${text}</p><//
    >`;
  }
  return html`<b>${text}</b>
    <button onClick=${() => openDialog(Again)}>${t.handover.again}</button>`;
}

/**
 * A message that was handed over, by its ID. It is undefined unless that is here.
 * @type {(group: string, id: string, onGone?: () => void) => { quote: any } | undefined}
 */
function useShared(group, id, onGone = () => {}) {
  const [found, setFound] = useState();
  const news = useSlowly(state.amendments);
  useEffect(() => {
    /** @param {{ status: number }} error */
    const onError = ({ status }) => status === 404 && (setFound(undefined), onGone());
    api.get(`/app/conversations/${group}/shared/${id}`).then(setFound, onError);
  }, [id, news, state.erasures]);
  return found;
}

/**
 * What a message answers or replaces, where that is not in the conversation. A handover may have it.
 * @param {{ group: Group, id: string, missing: string }} props
 */
export function SharedQuote({ group, id, missing }) {
  const quote = useShared(group.id, id)?.quote;
  return quote
    ? html`<${QuoteLine} group=${group} ...${quote} />`
    : html`<p class="quote">${missing}</p>`;
}

/**
 * In one line, what a message replaces, if it replaces anything. A handover may have that in place of the conversation.
 * @param {{ entry: Entry & { replaces: any } }} props
 */
export function ReplacedLine({ entry }) {
  const revision = Object(revisionOf(messageOf(entry)));
  if (entry.replaces) return html`<s dir="auto">${gistOf(entry.replaces)}</s>`;
  const id = revision.replaces?.[0] ?? revision.of;
  return (
    id && html`<${SharedLine} group=${entry.group} id=${id} sender=${messageOf(entry).sender} />`
  );
}

/** @param {{ group: string, id: string, sender: string }} props */
function SharedLine({ group, id, sender }) {
  const message = useShared(group, id)?.quote.message;
  // Nobody corrects another's message, so one that says so is not made to look as if it did.
  return message?.sender === sender
    ? html`<s dir="auto">${gistOf(message)}</s>`
    : html`<span>${t.replacedMissing}</span>`;
}

/** @param {{ group: Group, message: any, is_outdated: boolean }} props */
const QuoteLine = ({ group, message, is_outdated }) =>
  html`<p class="quote lines">
    <b>${who(group, message.sender)}</b>
    <${is_outdated ? "s" : "span"}>${lead(message)}${gistOf(message)}<//>
  </p>`;

/** @type {(group: string, id: string) => void} */
export const openShared = (group, id) =>
  openDialog(() => groupById(group) && html`<${OneShared} group=${groupById(group)} id=${id} />`);

/** @param {{ group: Group, id: string }} props */
function OneShared({ group, id }) {
  const quote = useShared(group.id, id, closeDialog)?.quote;
  return html`<${Dialog} title=${t.handover.title}
    >${quote && html`<${Quote} group=${group} ...${quote} />`}<//
  >`;
}

/**
 * A quote in the shape of a conversation's entry.
 * @type {(group: string, quote: { message: any, is_outdated: boolean }) => Entry}
 */
const asEntry = (group, { message, is_outdated }) => ({
  group,
  what: { shown: message },
  ...(is_outdated && { fate: { state: "corrected" } }),
});

/** @param {{ group: string, id: string }} props */
function ForwardShared({ group, id }) {
  const quote = useShared(group, id, closeDialog)?.quote;
  return quote && html`<${Forward} entry=${asEntry(group, quote)} />`;
}

/** @param {{ entry: Entry }} props */
function Shared({ entry }) {
  const [group, message] = [groupById(entry.group), messageOf(entry)];
  const path = `/groups/${entry.group}/messages/${message.id}`;
  const { progress, error, fetch } = useFile(`${path}/file`, { isOn: true, isMedia: false });
  useEffect(() => void (progress?.state === "absent" && fetch()), [progress?.state]);
  // No event says that it has come, and what quotes it may be waiting.
  useEffect(
    () => void (progress?.state === "whole" && change({ amendments: state.amendments + 1 })),
    [progress?.state],
  );
  const pending = handoverOf(message)?.to.some(isMe) ? undefined : t.handover.forLostDevice;
  const before = handoverOf(message)?.messages;
  return html`<${Dialog} title=${t.handover.title}>
    <p class="hint">${t.handover.incomplete(whom(group, message.sender))}</p>
    <${Problem} error=${error} />
    ${progress?.state === "whole" ? html`<${Page} ...${{ group, path, before, pending }} />` : progress && html`<p role="status">${noteOn(progress, progress)}</p>`}
  <//>`;
}

/**
 * Some quotes, the latest first, and after a tap those before them.
 * @param {{ group: Group, path: string, before: number, pending?: string }} props
 * @returns {unknown}
 */
function Page({ group, path, before, pending = t.handover.checking }) {
  const page = useAnswer(`${path}/quotes?before=${before}`, useSlowly(state.revision));
  const [goesOn, setGoesOn] = useState(false);
  if (!page) return html`<p role="status">${pending}</p>`;
  return html`
    ${page.refused > 0 && html`<p class="problem">${t.handover.refused(page.refused)}</p>`}
    ${[...page.quotes].reverse().map((it) => html`<${Quote} key=${it.message.id} group=${group} beside=${page.quotes} ...${it} />`)}
    ${page.earlier > 0 && !goesOn && html`<button onClick=${() => setGoesOn(true)}>${t.handover.earlier}</button>`}
    ${goesOn && html`<${Page} ...${{ group, path }} before=${page.earlier} />`}
  `;
}

/**
 * Follows a count, but at most every few seconds: quotes are checked anew each time.
 * @param {number} count
 */
function useSlowly(count) {
  const [[seen, setSeen], timer, last] = [useState(count), useRef(), useRef()];
  last.current = count;
  useEffect(() => {
    timer.current ??= setTimeout(() => ((timer.current = null), setSeen(last.current)), 3000);
  }, [count]);
  return seen;
}

/** @param {{ group: Group, message: any, is_by_member: boolean, is_outdated: boolean, beside?: { message: { id: string } }[] }} props */
function Quote({ group, message, is_by_member, is_outdated, beside }) {
  const { sender, content, sent_at_unix_s } = message;
  const flags = [
    is_outdated && t.handover.outdated,
    !is_by_member && t.handover.noMember,
    changeOf(message),
    revisionOf(message) && fileOf(message) && t.handover.enclosed,
    content.urgent && t.urgent,
    content.acknowledge && t.order,
    content.mentions.length > 0 && t.to(listOf(group, content.mentions)),
  ];
  const answered = content.reply_to && beside?.find((it) => it.message.id === content.reply_to);
  // A file of someone who may have been removed is not decoded.
  const shown = { ...message, after_removal: !is_by_member };
  const forward = () =>
    openDialog(
      () => groupById(group.id) && html`<${ForwardShared} group=${group.id} id=${message.id} />`,
    );
  return html`<div class=${classes({ message: true, struck: is_outdated })}>
    <div class="bubble">
      <b class=${`sender ${hue(sender)}`}>${who(group, sender)}</b>
      <p class="flags">${flags.filter(Boolean).map((it) => html`<b class="flag">${it}</b>`)}</p>
      ${answered && html`<${QuoteLine} group=${group} ...${answered} />`}
      ${content.reply_to && !answered && html`<${SharedQuote} group=${group} id=${content.reply_to} missing=${t.quoteMissing} />`}
      <${MessageFile} group=${group} message=${shown} isWithdrawn=${is_outdated} />
      ${content.position && html`<b>${placeName(content.position)}</b>`}
      ${content.text && html`<p class="text" dir="auto"><${UserText} text=${content.text} /></p>`}
      <p class="meta">${sentAt(sent_at_unix_s)}</p>
      <${ForwardButton} entry=${asEntry(group.id, { message, is_outdated })} open=${forward} />
    </div>
  </div>`;
}
