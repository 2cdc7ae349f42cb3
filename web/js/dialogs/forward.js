// @ts-check
// Sending a copy of a message to another conversation.

import { fileOf } from "../files/words.js";
import { api } from "../node/api.js";
import { acceptedGroups, groupById } from "../state.js";
import { language, t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { CommandDialog } from "../widgets/dialog.js";
import { useRetryKey } from "../widgets/text-field.js";
import { gistOf, messageOf } from "../words/entries.js";
import { mayWrite } from "../words/network.js";
import { titleOf } from "../words/people.js";
import { isVoid, lead } from "../words/versions.js";
import { openOn } from "./on-message.js";

/** @typedef {import("./corrections.js").Entry} Entry */

/** @type {(entry: Entry) => { id: string }[]} */
const targetsOf = (entry) =>
  acceptedGroups().filter(
    (/** @type {{ id: string }} */ it) => it.id !== entry.group && mayWrite(it),
  );

/** @param {{ entry: Entry, open?: () => void }} props */
export function ForwardButton({ entry, open = () => openOn(entry, Forward) }) {
  const message = messageOf(entry);
  const saysSomething = message.content.text || message.content.position || fileOf(message);
  if (!saysSomething || message.after_removal || isVoid(entry.fate)) return null;
  return targetsOf(entry).length > 0 && html`<button onClick=${open}>${t.forward.verb}</button>`;
}

/** @param {{ entry: Entry }} props */
export function Forward({ entry }) {
  const [[to, setTo], retry_key, message] = [useState(null), useRetryKey(), messageOf(entry)];
  const command = () =>
    api.post(`/groups/${entry.group}/messages/${message.id}/forward`, { to, retry_key, language });
  /** @param {{ id: string }} group */
  const row = (group) =>
    html`<label class="row">
      <span class="lines"><b>${titleOf(group)}</b></span>
      <input type="radio" name="to" checked=${to === group.id} onChange=${() => setTo(group.id)} />
    </label>`;
  return html`<${CommandDialog}
    title=${t.forward.title}
    verb=${t.forward.verb}
    command=${command}
    disabled=${!to || isVoid(entry.fate)}
  >
    <p class="quoted-in-full" dir="auto">${lead(message, entry.fate)}${gistOf(message)}</p>
    <div role="radiogroup" aria-label=${t.forward.title}>${targetsOf(entry).map(row)}</div>
    <p class="hint">
      ${t.forward.note} ${Object(groupById(entry.group)).keep_s && t.forward.outlasts}
    </p>
  <//>`;
}
