// @ts-check
// Enrolment as the desk sees it: who is next, and the two codes for their phone.

import { api } from "../node/api.js";
import { useAnswer, useCommand, useLooks } from "../node/hooks.js";
import { acceptedGroups, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { Code } from "../widgets/code.js";
import { CommandDialog, Dialog, NameField, Problem } from "../widgets/dialog.js";
import { FileButton } from "../widgets/file-button.js";
import { PeopleList, PersonRow } from "../widgets/people-list.js";
import { hasSeat } from "../words/network.js";
import { partnerIn, titleOf } from "../words/people.js";
import { isolated } from "../words/text.js";
import { Placings } from "./placings.js";

/** @typedef {{ name: string, role: string, groups: string[], replaces?: string, again?: boolean }} Recruit */

/**
 * The roster that was last read. It is kept for the next in the queue, until the page is closed.
 * @type {{ people: Recruit[], notes: string[] }}
 */
let roster = { people: [], notes: [] };

export const openRecruit = () => openDialog(Who);

/** @param {Recruit} recruit */
async function offer(recruit) {
  try {
    const offered = await api.post("/desk/enrolments", recruit);
    const { desk } = await api.get("/gate");
    const showSecret = () =>
      api
        .post("/desk/enrolments", recruit)
        .then((fresh) => openDialog(() => html`<${Secret} name=${recruit.name} ...${fresh} />`));
    // The code's ten minutes begin once the certificate is installed.
    const Trust = () => html`
      <${CommandDialog}
        title=${isolated(recruit.name)}
        verb=${t.desk.isTheSame}
        command=${showSecret}
      >
        <${Placings} groups=${offered.groups} />
        <${Certificate} />
      <//>
    `;
    if (desk.trust_link) openDialog(Trust);
    else await showSecret();
  } catch (error) {
    if (Object(error).code !== "name_taken") throw error;
    const command = () => offer({ ...recruit, again: true });
    openDialog(
      () => html`
        <${CommandDialog}
          title=${isolated(recruit.name)}
          verb=${t.desk.again}
          command=${command}
          danger
        >
          <p>${t.desk.nameTaken}</p>
        <//>
      `,
    );
  }
}

function Who() {
  const { run, busy, error } = useCommand();
  /** @type {{ name: string, is_done: boolean }[]} */
  const enrolled = useAnswer("/desk/enrolments", 0) ?? [];
  const done = new Set(enrolled.filter((it) => it.is_done).map(({ name }) => name));
  /** @param {File} file */
  const load = (file) => run(async () => (roster = await api.post("/desk/roster", file)));
  const people = roster.people.map((recruit, at) => ({
    id: String(at).padEnd(8, "0"),
    name: recruit.name,
    recruit,
  }));
  /** @param {typeof people[0]} person */
  const row = (person) => html`
    <${PersonRow} person=${person} onClick=${() => run(() => offer(person.recruit))}>
      <small>${person.recruit.groups.map(isolated).join(", ")}</small>
    <//>
  `;
  const sections = [
    { title: t.desk.toEnrol, people: people.filter(({ name }) => !done.has(name)), row },
    { title: t.desk.done, people: people.filter(({ name }) => done.has(name)), row },
  ];
  return html`
    <${Dialog} title=${t.desk.enrolPhone}>
      <${FileButton} label=${t.desk.loadRoster} disabled=${busy} onFile=${load} />
      <button onClick=${() => openDialog(ByHand)}>${t.desk.byHand}</button>
      <${Problem} error=${error} />
      ${roster.notes.map((note) => html`<p class="hint">${note}</p>`)}
      <${PeopleList} sections=${sections} />
    <//>
  `;
}

function ByHand() {
  /** @type {{ id: string }[]} */
  const groups = acceptedGroups().filter((group) => hasSeat(group) && !partnerIn(group));
  /** @type {{ person: string, name?: string }[]} */
  const lost = Object(state.organisation).lost ?? [];
  const [replaces, setReplaces] = useState("");
  /** @param {Record<string, string>} fields */
  const command = ({ name, role = "", ...ticked }) =>
    offer({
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
    html`<label class="row" key=${group.id}
      ><input type="checkbox" name=${group.id} />${titleOf(group)}</label
    >`;
  return html`
    <${CommandDialog} title=${t.desk.enrolPhone} verb=${t.enrol} command=${command}>
      <${NameField} label=${t.theirName} />
      ${state.organisation && html`<label class="field">${t.theirRole}<input name="role" dir="auto" maxlength="160" autocomplete="off" /></label>`}
      <div>${lost.map(replacement)}</div>
      ${replaces ? html`<p>${t.replacementNote}</p>` : html`<div role="group" aria-label=${t.groups}>${groups.map(choice)}</div>`}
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
      <${LinkCode} link=${desk.trust_link} label=${t.desk.firstCode} note=${t.desk.firstNote} />
      <p><code>${desk.fingerprint.replaceAll(":", " ")}</code></p>
    `
  );
}

/** @param {{ name: string, offer: string, link: string }} props */
function Secret({ name, offer, link }) {
  /** @type {{ offer: string, id: string, is_done: boolean, groups: object[] }[]} */
  const enrolled = useAnswer("/desk/enrolments", useLooks()) ?? [];
  const done = enrolled.find((it) => it.offer === offer && it.is_done);
  return html`
    <${Dialog} title=${isolated(name)}>
      ${
        done
          ? html`
              <p role="status">${t.desk.phoneShows} <code>${done.id.slice(0, 8)}</code></p>
              <${Placings} groups=${done.groups} />
              <button class="primary" onClick=${openRecruit}>${t.desk.next}</button>
            `
          : html`<${LinkCode} link=${link} label=${t.desk.secondCode} note=${t.desk.secondNote} />`
      }
    <//>
  `;
}
