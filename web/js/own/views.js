// @ts-check
// What only a page with its own node has to say.

import { openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { Logo } from "../views/welcome.js";
import { Dialog } from "../widgets/dialog.js";
import { askToKeep, own, takeOver } from "./node.js";

export function OtherTab() {
  const [hasAsked, setAsked] = useState(false);
  return html`
    <main class="splash">
      <${Logo} />
      <h1>${t.own.otherTab}</h1>
      <p role="status">${hasAsked ? t.own.closeOtherTab : t.own.otherTabNote}</p>
      <button class="primary" onClick=${() => (takeOver(), setAsked(true))}>
        ${t.own.useHere}
      </button>
    </main>
  `;
}

export const Failure = () => html`
  <main class="splash">
    <${Logo} />
    <h1>${t.own.failed}</h1>
    <p>${t.own.failedNote}</p>
    <p class="hint wraps" lang="en">${own.failure}</p>
  </main>
`;

export const GateWarning = () => own.gate && html`<p class="strip">${t.own.gate[own.gate]}</p>`;

export function EvictionWarning() {
  if (!own.mayBeEvicted || !state.me) return null;
  const advice = () => html`
    <${Dialog} title=${t.whatToDo}>
      ${Object.values(t.own.evictionAdvice).map((step) => html`<p>${step}</p>`)}
    <//>
  `;
  return html`<button class="strip" onClick=${() => (askToKeep(), openDialog(advice))}>
    ${t.own.eviction} <u>${t.whatToDo}</u>
  </button>`;
}
