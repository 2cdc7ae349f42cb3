// What a phone shows until it has a token.

import { openAlarms } from "../dialogs/alarms.js";
import { codeIn, pair } from "../node/api.js";
import { useCommand } from "../node/hooks.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Scanner } from "../widgets/scanner.js";
import { Logo } from "./welcome.js";

/**
 * A link takes a tap, so that a preview of it does not use the code up. The scanner is for an app
 * on an iPhone's home screen, which no link opens and which does not share the browser's token.
 */
export function Pair() {
  const { run, busy, error } = useCommand();
  const pairBy = (link) =>
    run(async () => {
      if (!codeIn(link)) throw new Error(t.notAPairingCode);
      await pair(codeIn(link));
      openAlarms();
    });
  const hasCode = codeIn(location.href);
  return html`
    <main class="splash">
      <${Logo} />
      <h1>${t.notPaired}</h1>
      <p>${hasCode ? t.pairNote : t.notPairedNote}</p>
      <${Problem} error=${error} />
      ${hasCode && html`<button class="primary" disabled=${busy} onClick=${() => pairBy(location.href)}>${t.pair}</button>`}
      ${(!hasCode || error) && html`<${Scanner} onCode=${pairBy} />`}
    </main>
  `;
}
