// What a phone shows until it has a token.

import { pair, pairingCode } from "../node/api.js";
import { useCommand } from "../node/hooks.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Logo } from "./welcome.js";

/** It takes a tap, so that a scanner's preview of the link does not use the code up. */
export function Pair() {
  const { run, busy, error } = useCommand();
  const code = pairingCode();
  return html`
    <main class="splash">
      <${Logo} />
      <h1>${t.notPaired}</h1>
      <p>${code ? t.pairNote : t.notPairedNote}</p>
      <${Problem} error=${error} />
      ${
        code &&
        html`<button class="primary" disabled=${busy} onClick=${() => run(() => pair(code))}>
          ${t.pair}
        </button>`
      }
    </main>
  `;
}
