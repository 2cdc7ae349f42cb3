// The warning that this device's storage is filling. It is on every screen, days before it is full.

import { openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Dialog } from "../widgets/dialog.js";
import { span } from "../words/text.js";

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
