// The dialogs that confirm something about a whole group.

import { api, once } from "../node/api.js";
import { exportConversation } from "../node/commands.js";
import { openDialog } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { CommandDialog } from "../widgets/dialog.js";
import { isMe, titleOf } from "../words/people.js";
import { span } from "../words/text.js";

const DAY_S = 24 * 3600;
const KEEP_TIMES = [null, 30 * DAY_S, 7 * DAY_S, DAY_S];

export const confirm = (props, body) =>
  openDialog(() => html`<${CommandDialog} ...${props}>${body}<//>`);

export function openLeave(group) {
  const command = () => once("POST", `/groups/${group.id}/leave`);
  const title = t.leaveTitle(titleOf(group));
  const { admins } = group.authority;
  const isOnlyAdmin = admins.length === 1 && isMe(admins[0]) && group.members.length > 1;
  confirm(
    { title, verb: t.leave, danger: true, command },
    html`${isOnlyAdmin && html`<p class="problem">${t.onlyAdminLeaves}</p>`}
      <p>${t.leaveNote}</p>`,
  );
}

export function openDelete(group) {
  const command = () => api.delete(`/groups/${group.id}`);
  const title = t.deleteTitle(titleOf(group));
  confirm({ title, verb: t.delete, danger: true, command }, html`<p>${t.deleteNote}</p>`);
}

export function openRefresh(group) {
  const command = () => once("POST", `/groups/${group.id}/refresh`);
  confirm(
    { title: t.technical.refreshKeys, verb: t.technical.refresh, command },
    html`<p>${t.technical.refreshNote}</p>
      <p class="hint">${t.technical.refreshHint}</p>`,
  );
}

export function openKeep(group) {
  const command = ({ time }) =>
    once("PUT", `/groups/${group.id}/keep`, { keep_s: Number(time) || null });
  const choice = (time) => html`
    <label class="row">
      <input type="radio" name="time" value=${time ?? 0} defaultChecked=${time === group.keep_s} />
      ${time ? span(time) : t.forGood}
    </label>
  `;
  confirm(
    { title: t.keepTitle, verb: t.keepVerb, command },
    html`<div role="radiogroup" aria-label=${t.keepTitle}>
        ${[...new Set([...KEEP_TIMES, group.keep_s])].map(choice)}
      </div>
      <p class="hint">${t.keepNote}</p>`,
  );
}

export function openExport(group) {
  const command = ({ format }) => exportConversation(group, format);
  const choice = ([format, label], index) => html`
    <label class="row">
      <input type="radio" name="format" value=${format} defaultChecked=${index === 0} />${label}
    </label>
  `;
  confirm(
    { title: t.exportTitle, verb: t.export, command },
    html`<p>${t.exportNote}</p>
      <div role="radiogroup" aria-label=${t.format}>${Object.entries(t.formats).map(choice)}</div>`,
  );
}
