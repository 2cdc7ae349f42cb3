// One person: the way to write to them, the safety number to compare, and the ways to remove them.

import { api, once } from "../node/api.js";
import { inviteAgain, remove, writeTo } from "../node/commands.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { acceptedGroups, closeDialog, go, isOfficer, latest, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Seal } from "../widgets/credentials.js";
import { CommandDialog, Dialog, Problem } from "../widgets/dialog.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { hasSeat } from "../words/network.js";
import {
  isMe,
  labelOf,
  mayManage,
  nameOf,
  partnerIn,
  personIn,
  roleOf,
  tagOf,
  titleOf,
} from "../words/people.js";
import { isolated } from "../words/text.js";
import { AdminButton } from "./admins.js";
import { openBlock } from "./blocked.js";
import { openSharing } from "./handover.js";
import { openMyCard } from "./my-card.js";
import { openRevoke } from "./organisation.js";

export const openPerson = (group, id) =>
  isMe(id) ? openMyCard() : openDialog(() => html`<${Person} group=${latest(group)} id=${id} />`);

const isIn = (group, id) => hasSeat(group) && group.members.some((member) => member.id === id);

export function WriteButton({ person }) {
  const { run, busy } = useCommand();
  async function write() {
    // The person's own dialog has the room to say what went wrong.
    if (!(await run(() => writeTo(person.id)))) openPerson(sharedWith(person.id)[0], person.id);
  }
  const label = t.writeTo(labelOf(person));
  return html`<${IconButton} icon="chat" label=${label} disabled=${busy} onClick=${write} />`;
}

const sharedWith = (id) => acceptedGroups().filter((each) => isIn(each, id));

function Person({ group, id }) {
  const { run, busy, error } = useCommand();
  const name = nameOf(group, id);
  const digits = useAnswer(`/people/${id}`)?.safety_number.match(/\d{5}/g);
  const shared = sharedWith(id);
  const write = async () => (await run(() => writeTo(id))) && closeDialog();
  const person = personIn(group, id);
  // Where they are out already, those who wait may be their guests.
  const mayHaveGuests = (each) =>
    each.waiting_list.length + each.waiting_singly.length > 0 && personIn(each, id);
  const exposed = acceptedGroups().filter((each) => isIn(each, id) || mayHaveGuests(each));
  const reportLost = () => (isOfficer() ? openRevoke(name, id) : openLost(name, id, exposed));
  function offerAgain({ new: heir }) {
    const offer = () => api.post(`/groups/${group.id}/replacements/${heir}/offer`);
    async function onClick() {
      if (!(await run(offer))) return;
      closeDialog();
      go({ group: group.id });
    }
    return html`<button disabled=${busy} onClick=${onClick}>${t.offerAgain}</button>`;
  }
  const mayReturn = isIn(group, id) || !person?.is_lost;
  const mayChange = hasSeat(group) && !group.is_request && mayManage(group) && mayReturn;
  return html`
    <${Dialog} title=${name}>
      ${tagOf(id) && html`<p class="problem">${t.lookalikePerson}</p>`}
      ${person?.is_lost && html`<p class="problem">${t.lostDeviceNote}</p>`}
      ${person?.verified && html`<p><${Seal} person=${person} />${t.verifiedBy(isolated(state.organisation?.name ?? ""), roleOf(person))}</p>`}
      ${state.organisation && !person?.verified && !person?.is_lost && html`<p>${t.notVerifiedNote}</p>`}
      <h3>${t.safetyNumber}</h3>
      <p class="safety-number">${digits?.map((five) => html`<code>${five} </code>`)}</p>
      <p class="hint">${t.safetyNumberNote(name)}</p>
      ${!person?.is_lost && (isOfficer() || exposed.length > 0) && html`<button class="warned" onClick=${reportLost}>${t.deviceIsLost}</button>`}
      ${
        mayChange &&
        (isIn(group, id)
          ? html`<button onClick=${() => openRemove(group, id)}>${t.removeFromGroup}</button>`
          : html`<button onClick=${() => openInviteAgain(group, id)}>${t.inviteAgain}</button>`)
      }
      ${mayChange && isIn(group, id) && html`<${AdminButton} group=${group} id=${id} />`}
      ${isIn(group, id) && !group.is_request && !partnerIn(group) && html`<button onClick=${() => openSharing(group, id)}>${t.handover.share}</button>`}
      ${group.declined_replacements.filter(({ old }) => old === id).map(offerAgain)}
      <button onClick=${() => openBlock(id, name)}>${t.blockInvitations}</button>
      <${Problem} error=${error} />
      ${shared.length > 0 && html`<button class="primary" disabled=${busy} onClick=${write}><${Icon} name="chat" />${t.writePrivately}</button>`}
    <//>
  `;
}

const openRemove = (group, id) =>
  openDialog(
    () => html`
      <${CommandDialog}
        title=${t.removeTitle(nameOf(group, id))}
        verb=${t.remove}
        danger
        command=${({ why }) => remove(group, id, why === "distrust")}
      >
        <div role="radiogroup" aria-label=${t.removeWhy}>
          ${Object.entries(t.causes).map(
            ([cause, label], index) => html`
              <label class="row">
                <input type="radio" name="why" value=${cause} defaultChecked=${index === 0} />
                ${label}
              </label>
            `,
          )}
        </div>
        <p>${t.removeNote}</p>
      <//>
    `,
  );

const openInviteAgain = (group, id) =>
  openDialog(
    () => html`
      <${CommandDialog}
        title=${t.inviteAgainTitle(nameOf(group, id))}
        verb=${t.invite}
        command=${() => inviteAgain(group, [{ id }])}
      >
        <p>${t.inviteAgainNote}</p>
      <//>
    `,
  );

function openLost(name, id, shared) {
  const groups = shared.filter(mayManage);
  const others = shared.filter((group) => !mayManage(group));
  openDialog(
    () => html`
      <${CommandDialog}
        title=${t.lostTitle(name)}
        verb=${t.lostVerb(groups.length)}
        disabled=${groups.length === 0}
        danger
        command=${() => once("POST", `/people/${id}/lost`)}
      >
        ${groups.length > 0 && html`<p>${t.lostNote}</p>`}
        <ul class="bullets">
          ${groups.map((group) => html`<li>${partnerIn(group) ? t.direct : titleOf(group)}</li>`)}
        </ul>
        ${others.length > 0 && html`<p class="problem">${t.admins.tell(others.map(titleOf).join(", "))}</p>`}
        <p class="hint">${state.organisation ? t.tellAnOfficer : t.lostHint}</p>
      <//>
    `,
  );
}
