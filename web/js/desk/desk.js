// @ts-check
// The desk and the gate, for whoever runs them.

import { api, hasOwnNode, onPhone, request } from "../node/api.js";
import { saveFile } from "../node/commands.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { openDialog, state } from "../state.js";
import { locale, t } from "../strings/index.js";
import { html } from "../ui.js";
import { CommandDialog, Dialog, Problem } from "../widgets/dialog.js";
import { FileButton } from "../widgets/file-button.js";
import { Icon } from "../widgets/icon.js";
import { Switch } from "../widgets/switch.js";
import { openPoster } from "./poster.js";
import { Certificate, openRecruit } from "./recruit.js";

export const DeskRow = () =>
  !hasOwnNode &&
  !onPhone &&
  html`<button class="row" onClick=${() => openDialog(Desk)}>
    <${Icon} name="people" />${t.desk.forPhones}
  </button>`;

function Desk() {
  const { run, busy, error } = useCommand();
  const { gate, desk } = useAnswer("/gate", state.revision) ?? {};
  /** @type {{ is_done: boolean, groups: import("./placings.js").Placing[] }[]} */
  const enrolled = useAnswer("/desk/enrolments", state.revision) ?? [];
  const hasJoins = enrolled.some((it) => it.is_done && it.groups.some(({ is_left }) => is_left));

  /** @param {string} path @param {unknown} isOpen */
  const toggle = (path, isOpen) =>
    run(() => (isOpen ? api.delete(path) : api.put(path, {}).catch(askAboutKey)));
  /** @param {File} file */
  const loadKey = (file) => run(async () => api.put("/gate", { key: await file.text() }));
  const saveKey = async () => saveFile(new Blob([(await api.get("/gate/key")).key]), "gate.key");
  const saveJoins = async () =>
    saveFile(await (await request("GET", "/desk/joins")).blob(), "joins.csv");
  /** @param {() => Promise<unknown>} save @param {string} label */
  const saver = (save, label) =>
    html`<button disabled=${busy} onClick=${() => run(save)}>
      <${Icon} name="download" />${label}
    </button>`;
  const until =
    gate?.expires_unix_s && new Date(1000 * gate.expires_unix_s).toLocaleDateString(locale);
  return html`
    <${Dialog} title=${t.desk.forPhones}>
      <p>${t.desk.note}</p>
      ${desk && html`<button class="primary" onClick=${() => openPoster()}>${t.poster.title}</button>`}
      ${desk && html`<button onClick=${openRecruit}>${t.desk.enrolPhone}</button>`}
      <div>
        <${Switch}
          label=${t.desk.title}
          note=${t.desk.deskNote}
          isOn=${Boolean(desk)}
          onClick=${() => toggle("/desk", desk)}
        />
        <${Switch}
          label=${t.desk.gate}
          note=${gate ? t.desk.guests(gate.guests) : t.desk.gateNote}
          isOn=${Boolean(gate)}
          onClick=${() => toggle("/gate", gate)}
        />
      </div>
      <${Problem} error=${error} />
      ${hasJoins && saver(saveJoins, t.desk.saveJoins)} ${until && saver(saveKey, t.desk.saveKey)}
      <${FileButton} label=${t.desk.loadKey} disabled=${busy} onFile=${loadKey} />
      ${until && html`<p class="hint">${t.desk.lastsUntil(until)}</p>`}
      ${until && desk && html`<button onClick=${openCertificate}>${t.desk.certificate}</button>`}
    <//>
  `;
}

function openCertificate() {
  openDialog(
    () => html`
      <${Dialog} title=${t.desk.certificate}>
        <${Certificate} />
        <button onClick=${() => openDialog(Renew)}>${t.desk.renew}</button>
      <//>
    `,
  );
}

/**
 * A desk that does not open for want of a key says what can be done here.
 * @param {{ code?: string }} refusal
 */
function askAboutKey(refusal) {
  if (refusal.code === "no_desk_key")
    return openDialog(() => html`<${Renew} why=${t.desk.onlyAGate} />`);
  if (refusal.code !== "desk_key_from_copy") throw refusal;
  const command = () => api.put("/desk", { not_renewed: true }).then(() => openDialog(Desk));
  return openDialog(
    () => html`
      <${CommandDialog} title=${t.desk.title} verb=${t.desk.notRenewed} command=${command} danger>
        <p>${t.desk.fromCopy}</p>
      <//>
    `,
  );
}

/** @param {{ why?: string }} props */
function Renew({ why }) {
  const command = () => api.post("/desk/renewal", undefined).then(openCertificate);
  return html`
    <${CommandDialog} title=${t.desk.renew} verb=${t.desk.renew} command=${command} danger>
      ${why && html`<p>${why}</p>`}
      <p>${t.desk.renewNote}</p>
    <//>
  `;
}
