// Warnings about this device's storage, which are on every screen: that it is filling, days before
// it is full, and that it was damaged.

import { closeDialog, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Dialog } from "../widgets/dialog.js";
import { span } from "../words/text.js";
import { store } from "../storage.js";

export function DiskWarning() {
  if (!state.disk?.is_filling) return null;
  const days = Math.floor(state.disk.full_in_hours / 24);
  const warning = days > 0 ? t.fullIn(span(days * 24 * 3600)) : t.fullToday;
  const advice = () => html`
    <${Dialog} title=${t.whatToDo}>
      <p>${warning} ${t.whenFull}</p>
      ${Object.values(t.diskAdvice).map((step) => html`<p>${step}</p>`)}
    <//>
  `;
  return html`<button class="strip" onClick=${() => openDialog(advice)}>
    ${warning} <u>${t.whatToDo}</u>
  </button>`;
}

/** It stays until the user has read what to do. */
export function DamageWarning() {
  const latest = JSON.stringify(state.disk?.set_aside?.at(-1));
  if (!latest || latest === localStorage.getItem("damage-seen")) return null;
  const warning = state.disk.set_aside.at(-1).is_only_journal ? t.damagedLately : t.damaged;
  function dismiss() {
    store("damage-seen", latest);
    closeDialog();
  }
  const advice = () => html`
    <${Dialog} title=${t.whatToDo}>
      <p>${warning}</p>
      ${Object.values(t.damageAdvice).map((step) => html`<p>${step}</p>`)}
      <div class="buttons"><button class="primary" onClick=${dismiss}>${t.understood}</button></div>
    <//>
  `;
  return html`<button class="strip" onClick=${() => openDialog(advice)}>
    ${warning} <u>${t.whatToDo}</u>
  </button>`;
}
