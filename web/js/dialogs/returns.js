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

function Returns({ group }) {
  const [chosen, setChosen] = useState(group.wronged);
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
  const people = group.wronged.map((id) => personIn(group, id) ?? { id, name: id.slice(0, 8) });
  return html`
    <${CommandDialog}
      title=${t.chooseReturns}
      verb=${t.bringBack(chosen.length)}
      command=${() => bringBack(group, chosen)}
    >
      <p>${t.returnsNote}</p>
      <${PeopleList} sections=${[{ title: t.putOut, people, row }]} />
    <//>
  `;
}
