// @ts-check
// A group's brief: the bar above its conversation, and reading, changing and taking it down.

import { api } from "../node/api.js";
import { useAnswer } from "../node/hooks.js";
import { change, latest, openDialog, state } from "../state.js";
import { store } from "../storage.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { CommandDialog, Dialog } from "../widgets/dialog.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { TextField, useRetryKey, useText } from "../widgets/text-field.js";
import { UserText } from "../widgets/user-text.js";
import { mayWrite } from "../words/network.js";
import { mayManage, whom } from "../words/people.js";
import { sentAt, span, wellFormed } from "../words/text.js";

/** @typedef {{ id: string, keep_s?: number | null, authority: { admins: string[] } }} Group */
/** @typedef {{ id: string, text: string, by: string, sent_at_unix_s: number, is_copy: boolean, is_unconfirmed?: boolean }} Pinned */
/** @typedef {{ pins: Pinned[], replaces: string[] }} Brief */

/** @type {(group: Group) => Brief | undefined} */
const useBrief = ({ id }) => useAnswer(`/groups/${id}/brief`, state.revision);

/** @type {(brief?: Brief) => string[]} */
const textsOf = (brief) => brief?.pins.map((it) => it.text).filter(Boolean) ?? [];

/** @type {(group: Group, brief: Brief, text: string, retry_key: string) => Promise<unknown>} */
const pin = ({ id }, { replaces }, text, retry_key) =>
  api.post(`/groups/${id}/messages`, { text, extensions: [{ pin: { replaces } }], retry_key });

/** @param {{ group: Group }} props */
export function BriefBar({ group }) {
  const brief = useBrief(group);
  const texts = textsOf(brief);
  // One that is taken down leaves a pin with no text, and a message that says so. One that expires leaves nothing.
  const key = `had-brief-${group.id}`;
  const isErased = brief?.pins.length === 0 && key in localStorage;
  if (texts.length > 0 && group.keep_s) key in localStorage || store(key, "yes");
  else if (brief?.pins.length && texts.length === 0) localStorage.removeItem(key);
  if (isErased)
    return html`<${Erased}
      group=${group}
      onSeen=${() => (localStorage.removeItem(key), change({}))}
    />`;
  if (texts.length === 0) return null;
  const title = texts.length > 1 ? t.brief.rivals(texts.length) : t.brief.title;
  return html`<div class="my-order beside done">
    <button class="row" onClick=${() => openBrief(group)}>
      <${Icon} name="brief" />
      <span class="lines">
        <b>${brief?.pins[0].is_unconfirmed ? `${title}. ${t.fates.unknown}` : title}</b>
        <span dir="auto">${texts.at(-1)}</span>
      </span>
    </button>
  </div>`;
}

/** @param {{ group: Group, onSeen: () => void }} props */
const Erased = ({ group, onSeen }) =>
  html`<div class="my-order beside">
    <button class="row" onClick=${() => openBrief(group)}>
      <${Icon} name="brief" />
      <span class="lines"><b>${t.brief.erased}</b><span>${t.brief.erasedNote}</span></span>
    </button>
    <${IconButton} icon="close" label=${t.understood} onClick=${onSeen} />
  </div>`;

/** @type {(group: Group) => unknown} */
const expiryNote = ({ keep_s }) => keep_s && html`<b>${t.brief.expires(span(keep_s))}</b>`;

/** @param {Group} group */
export const openBrief = (group) => openDialog(() => html`<${Reading} group=${latest(group)} />`);

/** @param {{ group: Group }} props */
function Reading({ group }) {
  const brief = useBrief(group);
  if (!brief) return null;
  const has = textsOf(brief).length > 0;
  // It replaces only what the user has seen. A pin that comes while they write stays beside theirs.
  const edit = () => openDialog(() => html`<${Editing} ...${{ group, brief }} />`);
  const takeDown = () => openDialog(() => html`<${TakingDown} ...${{ group, brief }} />`);
  /** @param {Pinned} pinned */
  const version = ({ text, by, sent_at_unix_s, is_copy }) => html`
    <p class="quoted-in-full" dir="auto" tabindex="0">
      <${UserText} text=${text || t.brief.takenDown} />
    </p>
    <p class="hint">
      ${t.brief[is_copy ? "passedOnBy" : "pinnedBy"](whom(group, by), sentAt(sent_at_unix_s))}
    </p>
  `;
  return html`<${Dialog} title=${t.brief.title}>
    ${brief.pins[0]?.is_unconfirmed && html`<p class="problem">${t.fateNotes.unknown}</p>`}
    ${brief.pins.length > 1 && html`<p class="problem">${t.brief.rivalsNote}</p>`}
    ${
      brief.pins.length === 0 &&
      html`<p>${t.brief.none}</p>
        ${expiryNote(group)}`
    }
    ${brief.pins.map(version)}
    ${!mayManage(group) && html`<p class="hint">${t.admins.briefHint}</p>`}
    ${
      mayWrite(group) &&
      mayManage(group) &&
      html`<div class="buttons even">
        ${has && html`<button onClick=${takeDown}>${t.brief.takeDown}</button>`}
        <button class="primary" onClick=${edit}>${has ? t.brief.change : t.brief.write}</button>
      </div>`
    }
  <//>`;
}

/** @param {{ group: Group, brief: Brief }} props */
function TakingDown({ group, brief }) {
  const [title, retryKey] = [t.brief.takeDown, useRetryKey()];
  const command = () => pin(group, brief, "", retryKey);
  return html`<${CommandDialog} ...${{ title, command }} verb=${title} danger>
    <p>${t.brief.takeDownNote}</p>
  <//>`;
}

/** @param {{ group: Group, brief: Brief }} props */
function Editing({ group, brief }) {
  const { text, setText, onEnd } = useText(group.id, "brief", textsOf(brief).join("\n\n"));
  const retryKey = useRetryKey();
  const command = () => pin(group, brief, wellFormed(text.trim()), retryKey);
  return html`<${CommandDialog}
    title=${t.brief.title}
    verb=${t.brief.pin}
    onEnd=${onEnd}
    command=${command}
    disabled=${!text.trim()}
  >
    <${TextField} label=${t.brief.label} rows="8" ...${{ text, setText }} />
    ${expiryNote(group)}
    <p class="hint">${t.brief.joinersRead}</p>
  <//>`;
}
