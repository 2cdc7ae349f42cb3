// A group that a stranger has put the user in. None of its messages is shown until it is accepted.

import { openBlock } from "../dialogs/blocked.js";
import { openPerson } from "../dialogs/person.js";
import { api } from "../node/api.js";
import { useCommand } from "../node/hooks.js";
import { SosButton } from "../sos/button.js";
import { state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { BackButton } from "../widgets/badge.js";
import { PeopleList, PersonRow } from "../widgets/people-list.js";
import { othersIn } from "../words/network.js";
import { nameOf, personIn, tagOf, titleOf } from "../words/people.js";

export const inviterOf = (group) => personIn(group, state.me.id)?.added_by ?? state.me.id;

export function Request({ group }) {
  const { run, busy, error } = useCommand();
  const inviter = inviterOf(group);
  const name = nameOf(group, inviter);
  const path = `/groups/${group.id}`;
  const row = (person) =>
    html`<${PersonRow} person=${person} onClick=${() => openPerson(group, person.id)} />`;
  return html`
    <main class="conversation request">
      <div class="bar">
        <${BackButton} />
        <h1>${t.request}</h1>
        <${SosButton} />
      </div>
      <div class="scroll">
        <div class="stack padded">
          <h2>${titleOf(group)}</h2>
          <p><b>${t.requestFrom(name)}</b></p>
          ${tagOf(inviter) && html`<p class="problem">${t.lookalikeInviter}</p>`}
          ${tagOf(group.id) && html`<p class="problem">${t.lookalikeGroup}</p>`}
          <p class="hint">${t.requestNote(name)}</p>
          ${personIn(group, state.me.id)?.generation > 0 && html`<p class="hint">${t.requestAgainNote}</p>`}
        </div>
        <${PeopleList} sections=${[{ title: t.memberList, people: othersIn(group), row }]} />
      </div>
      <div class="composer stack">
        <${Problem} error=${error} />
        <div class="buttons even">
          <button disabled=${busy} onClick=${() => openBlock(inviter, name)}>${t.block}</button>
          <button disabled=${busy} onClick=${() => run(() => api.delete(path))}>
            ${t.decline}
          </button>
          <button
            class=${tagOf(inviter) ? "" : "primary"}
            disabled=${busy}
            onClick=${() => run(() => api.post(`${path}/accept`))}
          >
            ${t.accept}
          </button>
        </div>
      </div>
    </main>
  `;
}
