// My contact card, as a code to photograph and a link to paste, and this device's few settings.

import { DeskRow } from "../desk/desk.js";
import { api } from "../node/api.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { openDialog, state } from "../state.js";
import { LANGUAGES, chooseLanguage, language, t } from "../strings/index.js";
import { html } from "../ui.js";
import { Code } from "../widgets/code.js";
import { Dialog, Problem } from "../widgets/dialog.js";
import { Switch } from "../widgets/switch.js";
import { Icon } from "../widgets/icon.js";
import { isolated } from "../words/text.js";
import { openAlarms } from "./alarms.js";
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
      <div>
        <${OrganisationRow} />
        <${DiscoverySwitch} />
        <button class="row" onClick=${openAlarms}><${Icon} name="warning" />${t.alarms}</button>
        ${!state.organisation && html`<button class="row" onClick=${openMyName}><${Icon} name="pencil" />${t.changeMyName}</button>`}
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

function LanguageChoice() {
  const chip = ([code, { languageName }]) => html`
    <button
      class="chip"
      lang=${code}
      aria-pressed=${code === language}
      onClick=${() => chooseLanguage(code)}
    >
      ${languageName}
    </button>
  `;
  return html`
    <div role="group" aria-label=${t.language}>
      <h3 class="caption">${t.language}</h3>
      <div class="chips">${Object.entries(LANGUAGES).map(chip)}</div>
    </div>
  `;
}
