// @ts-check
// A backup of the identity, for a phone that has its own node. On a computer that is `tidewater identity`.

import { android } from "../android/bridge.js";
import { api, hasOwnNode } from "../node/api.js";
import { saveFile } from "../node/commands.js";
import { closeDialog, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useEffect, useState } from "../ui.js";
import { CommandDialog, Dialog } from "../widgets/dialog.js";
import { FileButton } from "../widgets/file-button.js";
import { Icon } from "../widgets/icon.js";

/** A backup has a few kilobytes, so a larger file is a slip of the finger. */
const MOST_BYTES = 256 << 10;

const hasBackups = hasOwnNode || Boolean(android);

/** @param {{ name: string, label: string, isNew?: boolean }} props */
const Passphrase = ({ name, label, isNew }) =>
  html`<label class="field">
    ${label}
    <input
      name=${name}
      type="password"
      autocomplete=${isNew ? "new-password" : "current-password"}
      minlength=${isNew ? 8 : 0}
      required
    />
  </label>`;

export const BackupRow = () =>
  hasBackups &&
  html`<button class="row" onClick=${() => openDialog(BackUp)}>
    <${Icon} name="key" />${t.backup.make}
  </button>`;

function BackUp() {
  /** @param {{ passphrase: string, again: string }} fields */
  async function save({ passphrase, again }) {
    if (passphrase !== again) throw new Error(t.backup.differ);
    const { file, has_papers } = await api.post("/me/backup", { passphrase });
    // Whoever finds the file learns no name from it.
    const name = `tidewater-backup-${Object(state.me).id.slice(0, 8)}.txt`;
    await saveFile(new Blob([file], { type: "text/plain" }), name);
    openDialog(
      () =>
        html`<${Dialog} title=${t.backup.made}>
          <p>${t.backup.madeNote(name)}</p>
          ${!has_papers && html`<p class="problem">${t.backup.noPapers}</p>`}
        <//>`,
    );
  }
  return html`<${CommandDialog} title=${t.backup.make} verb=${t.backup.save} command=${save}>
    <p>${t.backup.note}</p>
    <${Passphrase} name="passphrase" label=${t.backup.passphrase} isNew />
    <${Passphrase} name="again" label=${t.backup.again} isNew />
  <//>`;
}

/** For the screens of a phone that is nobody's yet. */
export const RestoreButton = () =>
  hasBackups &&
  !state.organisation &&
  html`<button onClick=${() => openDialog(Restore)}>${t.backup.restore}</button>`;

function Restore() {
  const [chosen, choose] = useState(null);
  const [unused] = useState(Object(state.me).id);
  // The node may end before its answer has come.
  useEffect(() => void (Object(state.me).id !== unused && closeDialog()));
  /** The node starts again as that person, and the page follows it. @param {{ passphrase: string }} fields */
  async function restore({ passphrase }) {
    if (chosen.size > MOST_BYTES) throw new Error(t.errors.bad_backup);
    await api.post("/me/restore", { file: await chosen.text(), passphrase });
  }
  return html`<${CommandDialog}
    title=${t.backup.restore}
    verb=${t.backup.restoreVerb}
    disabled=${!chosen}
    command=${restore}
  >
    <p>${t.backup.restoreNote}</p>
    <${FileButton} label=${t.backup.choose} onFile=${choose} />
    ${chosen && html`<p class="hint wraps" dir="auto">${chosen.name}</p>`}
    <${Passphrase} name="passphrase" label=${t.backup.passphrase} />
  <//>`;
}
