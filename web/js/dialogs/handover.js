// @ts-check
// Sharing a group's last hours with joiners, and reading what has been shared.

import { useFile } from "../files/hooks.js";
import { MessageFile, noteOn } from "../files/view.js";
import { api } from "../node/api.js";
import { useAnswer } from "../node/hooks.js";
import { groupById, latest, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { classes, html, useEffect, useRef, useState } from "../ui.js";
import { hue } from "../widgets/avatar.js";
import { CommandDialog, Dialog, Problem } from "../widgets/dialog.js";
import { useRetryKey } from "../widgets/text-field.js";
import { UserText } from "../widgets/user-text.js";
import { messageOf, placeName } from "../words/entries.js";
import { isMe, listOf, who, whom } from "../words/people.js";
import { sentAt, span } from "../words/text.js";
import { changeOf, handoverOf } from "../words/versions.js";
import { useExpiry } from "./message.js";

const HOURS = [1, 4, 8, 12, 24, 72];

/** @typedef {{ id: string }} Group */
/** @typedef {{ group: string, what: unknown }} Entry */

/**
 * The choice of hours to share with some people, of which none is the default, and the way to share them.
 * @param {Group} group
 * @param {string[]} to
 */
export function useSharing(group, to) {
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
    ${plan?.handover && html`<b>${t.handover.plan(count)} ${plan.misdated > 0 && t.handover.misdated(plan.misdated)}</b>`}
    <${Problem} error=${plan?.message} />
  `;
  const share = () => count > 0 && api.post(path, { ...plan.handover, retry_key });
  return { choice, share, count, isReady: hours === 0 || count >= 0 };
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
  const open = () => openDialog(() => groupById(entry.group) && html`<${Shared} entry=${entry} />`);
  return html`
    <p class="text">
      ${t.handover.told(messages, sentAt(since_unix_s), listOf(group, to, Infinity))}
    </p>
    ${to.some(isMe) && html`<button class="primary" onClick=${open}>${t.handover.read}</button>`}
  `;
}

/** @param {{ entry: Entry }} props */
function Shared({ entry }) {
  useExpiry(entry);
  const [group, message] = [groupById(entry.group), messageOf(entry)];
  const path = `/groups/${entry.group}/messages/${message.id}`;
  const { progress, error, fetch } = useFile(`${path}/file`, { isOn: true, isMedia: false });
  useEffect(() => void (progress?.state === "absent" && fetch()), [progress?.state]);
  const before = handoverOf(message)?.messages;
  return html`<${Dialog} title=${t.handover.title}>
    <p class="hint">${t.handover.incomplete(whom(group, message.sender))}</p>
    <${Problem} error=${error} />
    ${progress?.state === "whole" ? html`<${Page} ...${{ group, path, before }} />` : progress && html`<p role="status">${noteOn(progress, progress)}</p>`}
  <//>`;
}

/**
 * Some quotes, the latest first, and after a tap those before them.
 * @param {{ group: Group, path: string, before: number }} props
 * @returns {unknown}
 */
function Page({ group, path, before }) {
  const page = useAnswer(`${path}/quotes?before=${before}`, useCorrections());
  const [goesOn, setGoesOn] = useState(false);
  if (!page) return html`<p role="status">${t.handover.checking}</p>`;
  return html`
    ${page.refused > 0 && html`<p class="problem">${t.handover.refused(page.refused)}</p>`}
    ${[...page.quotes].reverse().map((it) => html`<${Quote} key=${it.message.id} group=${group} ...${it} />`)}
    ${page.earlier > 0 && !goesOn && html`<button onClick=${() => setGoesOn(true)}>${t.handover.earlier}</button>`}
    ${goesOn && html`<${Page} ...${{ group, path }} before=${page.earlier} />`}
  `;
}

/** Changes when a correction may have come, but at most every few seconds: a page is checked anew each time. */
function useCorrections() {
  const [[seen, setSeen], timer] = [useState(state.revision), useRef()];
  useEffect(() => {
    timer.current ??= setTimeout(() => ((timer.current = null), setSeen(state.revision)), 3000);
  }, [state.revision]);
  return seen;
}

/** @param {{ group: Group, message: any, is_by_member: boolean, is_outdated: boolean }} props */
function Quote({ group, message, is_by_member, is_outdated }) {
  const { sender, content, sent_at_unix_s } = message;
  const flags = [
    is_outdated && t.handover.outdated,
    !is_by_member && t.handover.noMember,
    changeOf(message),
    content.urgent && t.urgent,
    content.acknowledge && t.order,
    content.mentions.length > 0 && t.to(listOf(group, content.mentions)),
  ];
  // A file of someone who may have been removed is not decoded.
  const shown = { ...message, after_removal: !is_by_member };
  return html`<div class=${classes({ message: true, struck: is_outdated })}>
    <div class="bubble">
      <b class=${`sender ${hue(sender)}`}>${who(group, sender)}</b>
      <p class="flags">${flags.filter(Boolean).map((it) => html`<b class="flag">${it}</b>`)}</p>
      <${MessageFile} group=${group} message=${shown} isWithdrawn=${is_outdated} />
      ${content.position && html`<b>${placeName(content.position)}</b>`}
      ${content.text && html`<p class="text" dir="auto"><${UserText} text=${content.text} /></p>`}
      <p class="meta">${sentAt(sent_at_unix_s)}</p>
    </div>
  </div>`;
}
