// @ts-check
// Mail: reaching people to whom there is no link, by a file, a courier or a box.

import { api } from "../node/api.js";
import { useAnswer, useCommand, useLooks } from "../node/hooks.js";
import { groupById, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { Dialog, Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { Switch } from "../widgets/switch.js";
import { sizeOf } from "../files/words.js";
import { faceOf } from "../words/people.js";
import { ago, isolated } from "../words/text.js";
import { Carriers } from "./carriers.js";
import { ByFile } from "./file.js";

export const MailRow = () => html`
  <button class="row" onClick=${() => openDialog(Mail)}>
    <${Icon} name="mail" />${t.mail.title}
  </button>
`;

function Mail() {
  const mail = useAnswer("/mail", `${useLooks()} ${state.revision}`);
  /** @type {object[]} */
  const waiting = (mail?.held_back ?? []).map(groupById).filter(Boolean);
  const leftOut = mail?.files_left_out.length ?? 0;
  const warn = (/** @type {object} */ group) =>
    html`<p class="problem">${t.mail.heldBack(isolated(faceOf(group).name))}</p>`;
  return html`
    <${Dialog} title=${t.mail.title}>
      <p>${t.mail.note}</p>
      ${waiting.map(warn)}
      <${ByFile} />
      ${leftOut > 0 && html`<p class="problem">${t.mail.filesLeftOut(leftOut)}</p>`}
      <${Carriers} carriers=${mail?.carriers ?? []} />
      <${Carrying} bag=${mail?.bag} />
    <//>
  `;
}

/** @param {{ bag?: { bundles: number, bytes: number, used_s_ago: number | null } | null }} props */
function Carrying({ bag }) {
  const { run, busy, error } = useCommand();
  const [isAsking, setAsking] = useState(false);
  /** @param {boolean} enabled */
  const carry = (enabled) =>
    run(() => api.put("/mail/bag", { enabled })).then(() => setAsking(false));
  const usedAgo = bag?.used_s_ago ?? null;
  return html`
    <h3>${t.mail.forOthers}</h3>
    <div>
      <${Switch}
        label=${t.mail.carry}
        note=${t.mail.carryNote}
        isOn=${Boolean(bag)}
        onClick=${() => (bag?.bundles ? setAsking(!isAsking) : carry(!bag))}
      />
    </div>
    ${
      bag &&
      html`<p>
        ${t.mail.carrying(bag.bundles, sizeOf(bag.bytes))}
        ${usedAgo !== null && t.mail.lastUsed(ago(1000 * usedAgo))}
      </p>`
    }
    ${
      isAsking &&
      html`<button class="danger" disabled=${busy} onClick=${() => carry(false)}>
        ${t.mail.stopCarrying}
      </button>`
    }
    <${Problem} error=${error} />
  `;
}
