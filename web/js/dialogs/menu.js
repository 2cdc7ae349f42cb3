// @ts-check
// What a volunteer seldom needs, under one row below the groups.

import { MailRow } from "../mail/dialog.js";
import { acceptedGroups, openDialog } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { HealthRow } from "../views/health.js";
import { Dialog } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { hasSeat } from "../words/network.js";
import { openLog } from "./log.js";

export const MenuRow = () => html`
  <button class="row menu" aria-haspopup="dialog" onClick=${() => openDialog(Menu)}>
    <${Icon} name="dots" />${t.menu}
  </button>
`;

const Menu = () => html`
  <${Dialog} title=${t.menu}>
    <div>
      <button class="row" onClick=${() => openDialog(Help)}>
        <${Icon} name="help" />${t.help.title}
      </button>
      ${acceptedGroups().length > 0 && html`<button class="row" onClick=${openLog}><${Icon} name="log" />${t.log.title}</button>`}
      ${acceptedGroups().some(hasSeat) && html`<${HealthRow} />`}
      <${MailRow} />
    </div>
  <//>
`;

/** It says what docs/volunteer-card.md does. */
function Help() {
  /** @param {{ what: string, how: string }} tip */
  const tip = ({ what, how }) =>
    html`<div>
      <dt>${what}</dt>
      <dd>${how}</dd>
    </div>`;
  return html`<${Dialog} title=${t.help.title}>
    <dl class="help">${Object.values(t.help.tips).map(tip)}</dl>
  <//>`;
}
