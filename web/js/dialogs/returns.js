// Choosing whom to bring back, of those whom a lost device put out of a group.

import { bringBack } from "../node/commands.js";
import { latest, openDialog } from "../state.js";
import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { Avatar } from "../widgets/avatar.js";
import { CommandDialog } from "../widgets/dialog.js";
import { PeopleList } from "../widgets/people-list.js";
import { isMe, labelOf, personIn } from "../words/people.js";

export const openReturns = (group) => openDialog(() => html`<${Returns} group=${latest(group)} />`);

const Returns = ({ group }) =>
  html`<${Choice}
    group=${group}
    people=${group.wronged}
    first=${group.wronged}
    title=${t.chooseReturns}
    note=${t.returnsNote}
    heading=${t.putOut}
    verb=${t.bringBack}
    command=${(chosen) => bringBack(group, chosen)}
  />`;

/** A dialog with a tick for each of some people, of whom the `first` are ticked to begin with. */
export function Choice({ group, people: ids, first, title, note, heading, verb, command }) {
  const [chosen, setChosen] = useState(first);
  const toggle = (id) =>
    setChosen(chosen.includes(id) ? chosen.filter((each) => each !== id) : [...chosen, id]);
  const row = (person) => html`
    <label class="row">
      <${Avatar} ...${person} />
      <span class="lines"><b>${labelOf(person)}</b></span>
      <input
        type="checkbox"
        checked=${chosen.includes(person.id)}
        disabled=${isMe(person.id)}
        onChange=${() => toggle(person.id)}
      />
    </label>
  `;
  const people = ids.map((id) => personIn(group, id) ?? { id, name: id.slice(0, 8) });
  return html`
    <${CommandDialog} title=${title} verb=${verb(chosen.length)} command=${() => command(chosen)}>
      <p>${note}</p>
      <${PeopleList} sections=${[{ title: heading, people, row }]} whole=${[heading]} />
    <//>
  `;
}
