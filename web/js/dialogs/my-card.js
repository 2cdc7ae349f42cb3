// My contact card, as a code to photograph and a link to paste, and this device's few settings.

import { android } from "../android/bridge.js";
import { AndroidRows } from "../android/will-it-ring.js";
import { DeskRow } from "../desk/desk.js";
import { api } from "../node/api.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Code } from "../widgets/code.js";
import { Dialog, Problem } from "../widgets/dialog.js";
import { Switch } from "../widgets/switch.js";
import { Icon } from "../widgets/icon.js";
import { LanguageChoice } from "../widgets/language.js";
import { isolated } from "../words/text.js";
import { openAlarms } from "./alarms.js";
import { BackupRow } from "./backup.js";
import { BlockedRow } from "./blocked.js";
import { openMyName } from "./names.js";
import { OrganisationRow } from "./organisation.js";
import { NotationChoice } from "./position.js";

export const openMyCard = () => openDialog(MyCard);

function MyCard() {
  return html`
    <${Dialog} title=${isolated(state.me.name)}>
      <${Code}
        code=${useAnswer("/app/card")}
        asCode=${t.cardAsCode}
        asLink=${t.cardAsLink}
        note=${t.cardNote}
        fileName=${state.me.name}
      />
      <p class="hint">ID <code>${state.me.id.slice(0, 8)}</code></p>
      <div>
        <${OrganisationRow} />
        <${DiscoverySwitch} />
        ${android ? html`<${AndroidRows} />` : html`<button class="row" onClick=${openAlarms}><${Icon} name="warning" />${t.alarms}</button>`}
        ${!state.organisation && html`<button class="row" onClick=${openMyName}><${Icon} name="pencil" />${t.changeMyName}</button>`}
        <${BackupRow} />
        <${DeskRow} />
        <${BlockedRow} />
      </div>
      <${NotationChoice} />
      <${LanguageChoice} />
    <//>
  `;
}

export function DiscoverySwitch() {
  const { run, error } = useCommand();
  const enabled = useAnswer("/discovery", state.revision)?.enabled;
  const toggle = () => run(() => api.put("/discovery", { enabled: !enabled }));
  return html`
    <${Switch}
      label=${t.discovery}
      note=${t.discoveryNote}
      isOn=${Boolean(enabled)}
      onClick=${toggle}
    />
    <${Problem} error=${error} />
  `;
}
