// My organisation: joining it, the devices that it has lost, and all that its officers can do.

import { api } from "../node/api.js";
import { useAnswer } from "../node/hooks.js";
import { acceptedGroups, change, isOfficer, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { Code, CodeField } from "../widgets/code.js";
import { CommandDialog, Dialog, NameField } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { PeopleList, PersonRow } from "../widgets/people-list.js";
import { isMe, labelOf, officerName, roleOf } from "../words/people.js";
import { isolated, sentAt } from "../words/text.js";

const HOUR = 3600;
/** How long ago a device can be said to have been lost, in the order of `t.lostAges`. */
const AGES_S = [HOUR / 6, HOUR, 6 * HOUR, 24 * HOUR, 3 * 24 * HOUR, 14 * 24 * HOUR];

const Row = ({ icon, onClick, children }) =>
  html`<button class="row" onClick=${onClick}><${Icon} name=${icon} />${children}</button>`;

export function OrganisationRow() {
  const { organisation } = state;
  const open = () => openDialog(organisation ? Organisation : Join);
  return html`<${Row} icon="shield" onClick=${open}
    >${organisation ? isolated(organisation.name) : t.joinOrganisation}<//
  >`;
}

function Join() {
  const [enrolment, setEnrolment] = useState("");
  async function join() {
    await api.put("/organisation", { enrolment });
    change({ me: await api.get("/me") });
  }
  return html`
    <${CommandDialog}
      title=${t.joinOrganisation}
      verb=${t.join}
      disabled=${!enrolment}
      command=${join}
    >
      <p>${t.joinNote}</p>
      <${CodeField}
        label=${t.enrolment}
        placeholder="tidewater-enrolment:…"
        value=${enrolment}
        onChange=${setEnrolment}
      />
    <//>
  `;
}

const asPerson = ({ person, name, ...rest }) => ({
  id: person,
  name: name ?? person.slice(0, 8),
  ...rest,
});

function Organisation() {
  const { id, name, verified, is_lost, lost } = state.organisation;
  const row = (device) => html`
    <${PersonRow} person=${device} onClick=${() => openLostDevice(device.id)}>
      <small
        >${device.replacements.length > 0 ? t.replacementNamed : t.reportedBy(officerName(device.reported_by))}</small
      >
    <//>
  `;
  return html`
    <${Dialog} title=${isolated(name)}>
      ${verified ? html`<p>${t.youAreVerified(roleOf({ verified }))}</p>` : html`<p class="problem">${is_lost ? t.thisDeviceIsLost : t.verifiedNoMore}</p>`}
      <p class="hint">${t.organisationKey} <code>${id.slice(0, 16)}</code></p>
      <div>
        ${isOfficer() && html`<${Row} icon="warning" onClick=${openReport}>${t.reportLost}<//>`}
        ${isOfficer() && html`<${Row} icon="add" onClick=${() => openEnrol()}>${t.enrolSomeone}<//>`}
        ${!is_lost && html`<${Row} icon="card" onClick=${() => openDialog(Join)}>${t.newCertificate}<//>`}
      </div>
      <${PeopleList} sections=${[{ title: t.lostDevices, people: lost.map(asPerson), row }]} />
    <//>
  `;
}

/** Everyone in my kit or my groups whose device is not lost. */
function Choose({ title, note, onPick }) {
  const inKit = useAnswer("/organisation/colleagues") ?? [];
  const known = [
    ...inKit,
    ...acceptedGroups().flatMap(({ members, former }) => [...members, ...former]),
  ];
  const people = new Map(known.filter(({ id }) => !isMe(id)).map((each) => [each.id, each]));
  state.organisation.lost.forEach(({ person }) => people.delete(person));
  const row = (person) => html`
    <${PersonRow} person=${person} onClick=${() => onPick(person)}>
      <small
        >${isolated(person.role ?? person.verified?.role ?? "")}
        <code>${person.id.slice(0, 8)}</code></small
      >
    <//>
  `;
  return html`
    <${Dialog} title=${title}>
      <p>${note}</p>
      <${PeopleList} sections=${[{ title: t.colleagues, people: [...people.values()], row }]} />
    <//>
  `;
}

function openReport() {
  const pick = (person) => openRevoke(labelOf(person), person.id);
  openDialog(() => html`<${Choose} title=${t.reportLost} note=${t.whoseDevice} onPick=${pick} />`);
}

/** @param {string} name @param {string} person @param {() => Promise<void>} [then] */
export function openRevoke(name, person, then) {
  const revoke = ({ age }) =>
    api.post("/organisation/revocations", { person, age_s: Number(age) }).then(then);
  const choice = (seconds, index) => html`
    <label class="row">
      <input
        type="radio"
        name="age"
        value=${seconds}
        defaultChecked=${seconds === HOUR}
      />${t.lostAges[index]}
    </label>
  `;
  openDialog(
    () => html`
      <${CommandDialog} title=${t.lostTitle(name)} verb=${t.revoke} danger command=${revoke}>
        <p>${t.revokeNote}</p>
        <div role="radiogroup" aria-label=${t.lastHadIt}>
          <h3 class="caption">${t.lastHadIt}</h3>
          ${AGES_S.map(choice)}
        </div>
        <p class="hint">${t.revokeHint}</p>
      <//>
    `,
  );
}

export const openLostDevice = (id) => openDialog(() => html`<${LostDevice} id=${id} />`);

function LostDevice({ id }) {
  const found = state.organisation.lost.find(({ person }) => person === id);
  // The organisation's key may take a report back while this is open.
  if (!found) return html`<${Organisation} />`;
  const device = asPerson(found);
  const name = labelOf(device);
  const allow = (deputy) => openAllow(id, name, deputy);
  const chooseDeputy = () =>
    openDialog(
      () => html`<${Choose} title=${t.allowSomeone} note=${t.allowNote(name)} onPick=${allow} />`,
    );
  return html`
    <${Dialog} title=${name}>
      <p>${t.lostSince(sentAt(device.lost_at_unix_s), officerName(device.reported_by))}</p>
      ${
        isOfficer() &&
        html`<div>
          <${Row} icon="add" onClick=${() => openEnrol(found)}>${t.enrolReplacement}<//>
          <${Row} icon="people" onClick=${chooseDeputy}>${t.allowSomeone}<//>
          <${Row} icon="clock" onClick=${() => openRevoke(name, id)}>${t.lostEarlier}<//>
        </div>`
      }
    <//>
  `;
}

function openAllow(lost, name, deputy) {
  const command = () => api.post("/organisation/warrants", { lost, deputy: deputy.id });
  openDialog(
    () => html`
      <${CommandDialog} title=${t.allowTitle(labelOf(deputy))} verb=${t.allow} command=${command}>
        <p>${t.allowNote(name)}</p>
      <//>
    `,
  );
}

const openEnrol = (replaced) => openDialog(() => html`<${Enrol} replaced=${replaced} />`);

function Enrol({ replaced }) {
  const [card, setCard] = useState("");
  async function enrol({ name, role }) {
    const applicant = { card, name: name.trim(), role: role.trim(), replaces: replaced?.person };
    const code = await api.post(
      "/app/enrolment",
      await api.post("/organisation/certificates", applicant),
    );
    openDialog(
      () => html`
        <${Dialog} title=${isolated(name)}>
          <${Code}
            code=${code}
            asCode=${t.enrolmentAsCode}
            asLink=${t.enrolment}
            note=${t.enrolmentNote}
            fileName=${name}
          />
          ${replaced && html`<p>${t.replacementNote}</p>`}
        <//>
      `,
    );
  }
  return html`
    <${CommandDialog}
      title=${replaced ? t.enrolReplacement : t.enrolSomeone}
      verb=${t.enrol}
      disabled=${!card}
      command=${enrol}
    >
      <${CodeField}
        label=${t.theirCard}
        placeholder="tidewater:…"
        value=${card}
        onChange=${setCard}
      />
      <${NameField} label=${t.theirName} value=${replaced?.name} />
      <label class="field"
        >${t.theirRole}<input
          name="role"
          defaultValue=${replaced?.role}
          dir="auto"
          maxlength="160"
          autocomplete="off"
      /></label>
      <p class="hint">${t.enrolHint}</p>
    <//>
  `;
}
