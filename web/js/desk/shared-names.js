// @ts-check
// Tells an officer that one name has several devices, as when two boxes have each approved a phone while they were apart.

import { openRevoke } from "../dialogs/organisation.js";
import { useAnswer } from "../node/hooks.js";
import { acceptedGroups, closeDialog, openDialog, state } from "../state.js";
import { store } from "../storage.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Dialog } from "../widgets/dialog.js";
import { isolated } from "../words/text.js";

/** @typedef {{ name: string, devices: string[] }} SharedName */

/** Where this browser keeps that the officer knows of just these devices. */
const keyOf = (/** @type {SharedName} */ { devices }) => `all-in-use ${devices}`;

export function SharedNameStrip() {
  const seats = acceptedGroups().map(
    (/** @type {{ epoch?: { roster: string[] } }} */ it) => it.epoch?.roster.length,
  );
  /** @type {SharedName[] | undefined} */
  const all = useAnswer(
    "/desk/shared-names",
    `${seats} ${Object(state.organisation).lost?.length}`,
  );
  const shared = all?.find((it) => !localStorage.getItem(keyOf(it)));
  return (
    shared &&
    html`<button class="strip" onClick=${() => openDialog(() => html`<${Devices} ...${shared} />`)}>
      ${t.desk.hasSeveral(isolated(shared.name))} <u>${t.desk.seeWhich}</u>
    </button>`
  );
}

/** @param {SharedName} shared */
function Devices(shared) {
  const name = isolated(shared.name);
  /** @param {string} id */
  const report = (id) => html`
    <button key=${id} onClick=${() => openRevoke(name, id)}>
      ${t.desk.reportOne(id.slice(0, 8))}
    </button>
  `;
  return html`
    <${Dialog} title=${name}>
      <p>${t.desk.severalNote}</p>
      ${shared.devices.map(report)}
      <button onClick=${() => (store(keyOf(shared), "yes"), closeDialog())}>
        ${t.desk.allInUse}
      </button>
    <//>
  `;
}
