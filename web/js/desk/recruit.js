// @ts-check
// Enrolment as the desk sees it: who is next, and the two codes for their phone.

import { openRevoke } from "../dialogs/organisation.js";
import { api } from "../node/api.js";
import { useAnswer, useCommand, useLooks } from "../node/hooks.js";
import { acceptedGroups, closeDialog, openDialog, state } from "../state.js";
import { LANGUAGES, t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { Code } from "../widgets/code.js";
import { CommandDialog, Dialog, NameField, Problem } from "../widgets/dialog.js";
import { FileButton } from "../widgets/file-button.js";
import { PeopleList, PersonRow } from "../widgets/people-list.js";
import { hasSeat } from "../words/network.js";
import { partnerIn, titleOf } from "../words/people.js";
import { isolated } from "../words/text.js";
import { Placings } from "./placings.js";

/**
 * @typedef {object} Recruit
 * @property {string} name
 * @property {string} role
 * @property {string[]} groups
 * @property {{ name: string, id: string }[]} [ids]
 * @property {string} [replaces]
 * @property {boolean} [again]
 */

/**
 * The list that was last read. It is kept for the next in the queue, until the page is closed.
 * @type {{ people: Recruit[] }}
 */
let roster = { people: [] };

export const openRecruit = () => openDialog(Who);

/** @typedef {(recruit: Recruit) => Promise<void>} Enrolling */

/**
 * Has the officer settle it first, if a device has that name already.
 * @param {Enrolling} enrol
 * @param {boolean} goesOn Whether the phone waits, so that a report of a loss leads on to its replacement.
 * @returns {Enrolling}
 */
export const askingAboutNamesakes = (enrol, goesOn) =>
  async function attempt(recruit) {
    try {
      await enrol(recruit);
    } catch (error) {
      if (!["name_taken", "may_replace"].includes(Object(error).code)) throw error;
      const [device] = await api.get("/desk/namesakes", { name: recruit.name });
      openDialog(() => html`<${Namesake} ...${{ recruit, device, goesOn }} enrol=${attempt} />`);
    }
  };

const offer = askingAboutNamesakes(async (recruit) => {
  const offered = await api.post("/desk/enrolments", recruit);
  const { desk } = await api.get("/gate");
  // The code's ten minutes begin once the certificate is installed.
  const Trust = () => html`
    <${CommandDialog}
      title=${isolated(recruit.name)}
      verb=${t.desk.isTheSame}
      command=${() => showSecret(recruit)}
    >
      <${Certificate} />
      <${Placings} groups=${offered.groups} />
    <//>
  `;
  if (desk.trust_link) openDialog(Trust);
  else await showSecret(recruit);
}, false);

/** @param {Recruit} recruit */
async function showSecret(recruit) {
  const asked = Date.now();
  const { offer, link, life_s } = await api.post("/desk/enrolments", recruit);
  const props = { recruit, offer, link, until: asked + 1000 * life_s };
  openDialog(() => html`<${Secret} ...${props} />`);
}

/**
 * For someone who has had a device: the phone replaces that, or is another person's.
 * @param {{ recruit: Recruit, device: { id: string, name: string, is_revoked: boolean }, enrol: Enrolling, goesOn: boolean }} props
 */
function Namesake({ recruit, device, enrol, goesOn }) {
  const { run, busy, error } = useCommand();
  const name = isolated(device.name);
  /** @param {Partial<Recruit>} answer */
  const goOn = (answer) => () => run(() => enrol({ ...recruit, ...answer }));
  const report = () => openRevoke(name, device.id, goesOn ? () => enrol(recruit) : undefined);
  const [note, label, onClick] = device.is_revoked
    ? [t.desk.isLost(name), t.desk.replaces(name), goOn({ replaces: device.id })]
    : [t.desk.nameTaken, t.desk.reportLost, report];
  return html`
    <${Dialog} title=${name}>
      ${device.name !== recruit.name && html`<p>${t.desk.looksLike(isolated(recruit.name), name)}</p>`}
      <p>${note}</p>
      <${Problem} error=${error} />
      ${state.organisation && html`<button class="primary" disabled=${busy} onClick=${onClick}>${label}</button>`}
      <button class="danger" disabled=${busy} onClick=${goOn({ again: true })}>
        ${t.desk.again}
      </button>
      <button onClick=${closeDialog}>${t.cancel}</button>
    <//>
  `;
}

/** @param {Recruit} recruit @param {number} at */
export const asPerson = (recruit, at) => ({
  id: String(at).padStart(8, "0"),
  name: recruit.name,
  recruit,
});

/** @param {Recruit} recruit */
export const listed = ({ ids }) => ids?.map(({ name }) => isolated(name)).join(", ");

/** @param {{ person: ReturnType<typeof asPerson>, onClick: () => void }} props */
export const RosterRow = ({ person, onClick }) => html`
  <${PersonRow} person=${person} onClick=${onClick}><small>${listed(person.recruit)}</small><//>
`;

function Who() {
  const { run, busy, error } = useCommand();
  /** @type {{ name: string, is_done: boolean }[]} */
  const enrolled = useAnswer("/desk/enrolments", 0) ?? [];
  const done = new Set(enrolled.filter((it) => it.is_done).map(({ name }) => name));
  /** @param {File} file */
  const load = (file) => run(async () => (roster = await api.post("/desk/roster", file)));
  const people = roster.people.map(asPerson);
  /** @param {typeof people[0]} person */
  const row = (person) =>
    html`<${RosterRow} person=${person} onClick=${() => run(() => offer(person.recruit))} />`;
  const sections = [
    { title: t.desk.toEnrol, people: people.filter(({ name }) => !done.has(name)), row },
    { title: t.desk.done, people: people.filter(({ name }) => done.has(name)), row },
  ];
  return html`
    <${Dialog} title=${t.desk.enrolPhone}>
      <${FileButton} label=${t.desk.loadRoster} disabled=${busy} onFile=${load} />
      <button onClick=${() => openDialog(ByHand)}>${t.desk.byHand}</button>
      <${Problem} error=${error} />
      <${PeopleList} sections=${sections} />
    <//>
  `;
}

/** The group that a box's set-up makes for all, in whichever language that was done. */
const isForEveryone = (/** @type {{ name: string }} */ { name }) =>
  Object.values(LANGUAGES).some(({ setup }) => setup.everyone === name);

/** @param {{ enrol?: Enrolling, typed?: string }} props `typed` is the name that their phone has asked by. */
export function ByHand({ enrol = offer, typed }) {
  /** @type {{ id: string, name: string }[]} */
  const groups = acceptedGroups().filter((group) => hasSeat(group) && !partnerIn(group));
  /** @type {{ person: string, name?: string }[]} */
  const lost = Object(state.organisation).lost ?? [];
  const [replaces, setReplaces] = useState("");
  const [chosen, setChosen] = useState(groups.filter(isForEveryone).map(({ id }) => id));
  /** @param {string} id */
  const toggle = (id) =>
    setChosen(
      chosen.includes(id)
        ? chosen.filter((/** @type {string} */ it) => it !== id)
        : [...chosen, id],
    );
  /** @param {Record<string, string>} fields */
  const command = ({ name, role = "", ...ticked }) =>
    enrol({
      name: name.trim(),
      role: role.trim(),
      groups: Object.keys(ticked),
      replaces: replaces || undefined,
    });
  /** @param {typeof lost[0]} device */
  const replacement = ({ person, name }) => html`
    <label class="row" key=${person}>
      <input
        type="checkbox"
        checked=${replaces === person}
        onChange=${() => setReplaces(replaces === person ? "" : person)}
      />
      ${t.desk.replaces(isolated(name ?? person.slice(0, 8)))}
    </label>
  `;
  /** @param {{ id: string }} group */
  const choice = (group) =>
    html`<label class="row" key=${group.id}>
      <input
        type="checkbox"
        name=${group.id}
        checked=${chosen.includes(group.id)}
        onChange=${() => toggle(group.id)}
      />
      ${titleOf(group)}
    </label>`;
  return html`
    <${CommandDialog} title=${t.desk.enrolPhone} verb=${t.enrol} command=${command}>
      <${NameField} label=${t.theirName} value=${typed} />
      ${state.organisation && html`<label class="field">${t.theirRole}<input name="role" dir="auto" maxlength="160" autocomplete="off" /></label>`}
      <div>${lost.map(replacement)}</div>
      ${replaces ? html`<p>${t.replacementNote}</p>` : html`<div role="group" aria-label=${t.groups}>${groups.map(choice)}</div>`}
      ${!replaces && chosen.length === 0 && html`<p class="problem" role="status">${t.desk.noGroupTicked}</p>`}
    <//>
  `;
}

/** @param {{ link: string, label: string, note: string }} props */
function LinkCode({ link, label, note }) {
  const code = useAnswer(`/app/code?${new URLSearchParams({ text: link })}`, 0);
  return html`<${Code}
    code=${code}
    asCode=${label}
    asLink=${t.desk.link}
    note=${note}
    fileName="desk"
  />`;
}

export function Certificate() {
  const desk = useAnswer("/gate", 0)?.desk;
  return (
    desk &&
    html`
      <p><code>${desk.fingerprint.replaceAll(":", " ")}</code></p>
      <${LinkCode} link=${desk.trust_link} label=${t.desk.firstCode} note=${t.desk.firstNote} />
    `
  );
}

/** @param {{ recruit: Recruit, offer: string, link: string, until: number }} props */
function Secret({ recruit, offer, link, until }) {
  const { run, busy, error } = useCommand();
  /** @type {{ offer: string, id: string, is_done: boolean, groups: object[] }[]} */
  const enrolled = useAnswer("/desk/enrolments", useLooks()) ?? [];
  const done = enrolled.find((it) => it.offer === offer && it.is_done);
  const code =
    Date.now() < until
      ? html`<${LinkCode} link=${link} label=${t.desk.secondCode} note=${t.desk.secondNote} />`
      : html`
          <p role="status">${t.desk.ranOut}</p>
          <${Problem} error=${error} />
          <button class="primary" disabled=${busy} onClick=${() => run(() => showSecret(recruit))}>
            ${t.desk.newCode}
          </button>
        `;
  return html`
    <${Dialog} title=${isolated(recruit.name)}>
      ${
        done
          ? html`
              <p role="status">${t.desk.phoneShows} <code>${done.id.slice(0, 8)}</code></p>
              <${Placings} groups=${done.groups} />
              <button class="primary" onClick=${openRecruit}>${t.desk.next}</button>
            `
          : code
      }
    <//>
  `;
}
