// My contact card, as a code to photograph and a link to paste, and this device's few settings.

import { api } from "../node/api.js";
import { saveFile } from "../node/commands.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { openDialog, state } from "../state.js";
import { LANGUAGES, chooseLanguage, language, t } from "../strings/index.js";
import { html, useLayoutEffect, useRef, useState } from "../ui.js";
import { Dialog, Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { isolated } from "../words/text.js";
import { openAlarms } from "./alarms.js";
import { BlockedRow } from "./blocked.js";
import { openMyName } from "./names.js";
import { NotationChoice } from "./position.js";

/** The white margin that a reader needs around a code, in modules. */
const QUIET_ZONE = 4;
const MODULE_PX = 8;

export const openMyCard = () => openDialog(MyCard);

function MyCard() {
  const canvas = useRef();
  const link = useRef();
  const [copied, setCopied] = useState(false);
  const code = useAnswer("/app/card");
  useLayoutEffect(() => code && draw(canvas.current, code.modules), [code]);

  function copy() {
    // Where the browser keeps the clipboard from the page, the link is at least selected.
    link.current.select();
    navigator.clipboard?.writeText(code.card).then(
      () => setCopied(true),
      () => {},
    );
  }
  const save = () => canvas.current.toBlob((blob) => saveFile(blob, `${state.me.name}.png`));
  return html`
    <${Dialog} title=${isolated(state.me.name)}>
      <canvas
        class="code"
        ref=${canvas}
        width="1"
        height="1"
        role="img"
        aria-label=${t.cardAsCode}
      />
      <p class="hint">${t.cardNote}</p>
      <input
        ref=${link}
        class="card-link"
        readonly
        aria-label=${t.cardAsLink}
        value=${code?.card}
      />
      <div class="buttons even">
        <button disabled=${!code} onClick=${copy} aria-live="polite">
          <${Icon} name=${copied ? "check" : "copy"} />${copied ? t.copied : t.copyLink}
        </button>
        <button disabled=${!code} onClick=${save}><${Icon} name="download" />${t.saveCode}</button>
      </div>
      <div>
        <${DiscoverySwitch} />
        <button class="row" onClick=${openAlarms}><${Icon} name="warning" />${t.alarms}</button>
        <button class="row" onClick=${openMyName}>
          <${Icon} name="pencil" />${t.changeMyName}
        </button>
        <${BlockedRow} />
      </div>
      <${NotationChoice} />
      <${LanguageChoice} />
    <//>
  `;
}

function draw(canvas, modules) {
  canvas.width = canvas.height = (modules.length + 2 * QUIET_ZONE) * MODULE_PX;
  const pen = canvas.getContext("2d");
  pen.fillStyle = "white";
  pen.fillRect(0, 0, canvas.width, canvas.height);
  pen.fillStyle = "black";
  pen.scale(MODULE_PX, MODULE_PX);
  pen.translate(QUIET_ZONE, QUIET_ZONE);
  modules.forEach((row, y) =>
    [...row].forEach((dark, x) => dark === "1" && pen.fillRect(x, y, 1, 1)),
  );
}

export function DiscoverySwitch() {
  const { run, error } = useCommand();
  const enabled = useAnswer("/discovery", state.revision)?.enabled;
  const toggle = () => run(() => api.put("/discovery", { enabled: !enabled }));
  return html`
    <button
      type="button"
      class="row"
      role="switch"
      aria-checked=${Boolean(enabled)}
      onClick=${toggle}
    >
      <span class="lines"
        ><span>${t.discovery}</span><small class="wraps">${t.discoveryNote}</small></span
      >
      <span class="switch" />
    </button>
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
