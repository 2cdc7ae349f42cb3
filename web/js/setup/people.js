// @ts-check
// The second step: every person's groups, and what is to become of the rows that are in doubt.

import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { IconButton } from "../widgets/icon.js";
import { isolated } from "../words/text.js";
import { Doubts } from "./doubts.js";
import { Field, Step, Tick, withFields } from "./parts.js";

/** @typedef {import("./box.js").Line} Line */

/** @param {import("./columns.js").SheetProps} props */
export function People({ reading, choose, busy, problem, ...ways }) {
  const { choices, lines, camps, doubts } = reading;
  const [edited, setEdited] = useState();
  const taken = lines.filter((it) => !it.omission);
  const people = taken.filter((it) => !it.repeats);
  const wrong = taken.filter((it) => it.mistakes.length > 0);
  const right = taken.filter((it) => it.mistakes.length === 0);
  const open = doubts.filter((it) => it.answer === null).length;
  const sizes = new Map();
  for (const name of people.flatMap((it) => it.groups)) sizes.set(name, 1 + (sizes.get(name) ?? 0));
  const names = [...sizes.keys()].sort();
  const leads = new Set(taken.filter((it) => it.facts.is_lead).map((it) => it.repeats ?? it.row));

  /** @param {string} name */
  const group = (name) => html`<li class="count"><bdi>${name}</bdi> <b>${sizes.get(name)}</b></li>`;
  /** @param {Line} line */
  function row(line) {
    /** @param {import("./box.js").Facts | null} facts */
    function correct(facts) {
      setEdited(undefined);
      choose({ corrections: { ...choices.corrections, [line.row]: facts } });
    }
    const first = line.repeats ?? line.row;
    const hasOtherRows = () => taken.some((it) => it !== line && (it.repeats ?? it.row) === first);
    const isInDoubt =
      line.repeats && line.mistakes.length > 0 && !choices.same_people.includes(line.row);
    const join = () => choose({ same_people: [...choices.same_people, line.row] });
    return edited === line.row
      ? html`<${Correction}
          key=${line.row}
          line=${line}
          hasOtherRows=${hasOtherRows()}
          onDone=${correct}
          onCancel=${() => setEdited(undefined)}
        />`
      : html`<${Row}
          key=${line.row}
          line=${line}
          onJoin=${isInDoubt ? join : undefined}
          onEdit=${() => setEdited(line.row)}
        />`;
  }
  /** @type {(title: string, some: Line[]) => unknown} */
  const section = (title, some) =>
    some.length > 0 &&
    html`<section aria-label=${title}>
      <h2>${title}</h2>
      <table class="rows">
        <tbody>
          ${some.map(row)}
        </tbody>
      </table>
    </section>`;
  /** @type {(key: "everyone" | "command", label: string) => unknown} */
  const extra = (key, label) =>
    html`<${Tick}
      label=${label}
      isOn=${Boolean(choices[key])}
      onChange=${(/** @type {boolean} */ isOn) => choose({ [key]: isOn ? t.setup[key] : null })}
    />`;
  return html`
    <${Step}
      title=${t.setup.people}
      number=${2}
      verb=${t.setup.next}
      disabled=${busy || wrong.length + open > 0 || people.length === 0 || edited || Boolean(problem)}
      problem=${problem ?? ((wrong.length > 0 && t.setup.wrongRows(wrong.length)) || (open > 0 && t.setup.openQuestions(open)))}
      ...${ways}
    >
      <p role="status"><b>${t.setup.summary(people.length, leads.size, names.length)}</b></p>
      <ul class="chips" aria-label=${t.groups}>
        ${names.map(group)}
      </ul>
      <div class="ticks">
        ${extra("everyone", t.setup.withEveryone)} ${extra("command", t.setup.withCommand)}
        ${
          camps.length > 1 &&
          html`<${Tick}
            label=${t.setup.teamsByCamp}
            isOn=${choices.has_teams_by_camp}
            onChange=${(/** @type {boolean} */ isOn) => choose({ has_teams_by_camp: isOn })}
          />`
        }
      </div>
      <${Doubts} reading=${reading} choose=${choose} />
      ${section(t.setup.toSettle, wrong)}
      ${section(
        t.setup.sameNames,
        right.filter((it) => it.is_twin || it.repeats),
      )}
      ${section(
        t.setup.leftOut,
        lines.filter((it) => it.omission),
      )}
      ${section(
        t.setup.everybody,
        right.filter((it) => !it.is_twin && !it.repeats),
      )}
    <//>
  `;
}

/** @param {{ line: Line, onEdit: () => void, onJoin?: () => void }} props */
function Row({ line, onEdit, onJoin }) {
  const { row, facts, omission, repeats, mistakes } = line;
  const details = [line.role, line.call_sign].filter(Boolean).map(isolated).join(" · ");
  const cells = omission
    ? html`<td dir="auto">${line.text}</td>
        <td><small>${Object(t.setup.omissions)[omission]}</small></td>`
    : html`<td>
          <b><bdi>${facts.name}</bdi></b>
          ${facts.is_lead && html`<span class="tag">${t.setup.lead}</span>`}
          <small>${repeats && !onJoin ? t.setup.repeats(repeats) : details}</small>
        </td>
        <td>
          ${mistakes.map((it) => html`<p class="wrong">${it}</p>`)}
          ${onJoin && html`<button onClick=${onJoin}>${t.setup.samePerson}</button>`}
          ${mistakes.length === 0 && (line.groups.map(isolated).join(", ") || t.setup.noGroup)}
        </td>`;
  return html`<tr>
    <td class="number">${t.setup.row(row)}</td>
    ${cells}
    <td><${IconButton} icon="pencil" label=${t.setup.change(row)} onClick=${onEdit} /></td>
  </tr>`;
}

/** @param {{ line: Line, hasOtherRows: boolean, onDone: (facts: import("./box.js").Facts | null) => void, onCancel: () => void }} props */
function Correction({ line: { row, facts, plain_name }, hasOtherRows, onDone, onCancel }) {
  const [isLead, setLead] = useState(facts.is_lead);
  const submit = withFields(({ name, teams, camp }) =>
    onDone({ name, teams, camp, is_lead: isLead }),
  );
  return html`<tr>
    <td class="number">${t.setup.row(row)}</td>
    <td colspan="3">
      <form class="stack" onSubmit=${submit}>
        <div class="cards">
          <${Field} label=${t.theirName} name="name" defaultValue=${plain_name} required />
          <${Field} label=${t.setup.theirTeams} name="teams" defaultValue=${facts.teams} />
          <${Field} label=${t.setup.purposes.camp} name="camp" defaultValue=${facts.camp} />
          <${Tick} label=${t.setup.lead} isOn=${isLead} onChange=${setLead} />
        </div>
        ${hasOtherRows && facts.teams && html`<p class="hint">${t.setup.leavingOutLoses(isolated(facts.teams))}</p>`}
        <div class="buttons">
          <button type="button" onClick=${onCancel}>${t.cancel}</button>
          <button type="button" class="warned" onClick=${() => onDone(null)}>
            ${t.setup.leaveOut}
          </button>
          <button class="primary">${t.setup.takeIn}</button>
        </div>
      </form>
    </td>
  </tr>`;
}
