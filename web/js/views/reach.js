// The panel that says who is missing, and since when.

import { WriteButton, openPerson } from "../dialogs/person.js";
import { go } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Icon } from "../widgets/icon.js";
import { Panel } from "../widgets/panel.js";
import { Heard, PeopleList, PersonRow } from "../widgets/people-list.js";
import { hasSeat, othersIn, reach } from "../words/network.js";
import { presence } from "../words/reach.js";
import { HealthRow } from "./health.js";

export function ReachPanel({ group }) {
  const others = hasSeat(group) ? othersIn(group) : [];
  const row = (person) => html`
    <${PersonRow}
      person=${person}
      onClick=${() => openPerson(group, person.id)}
      after=${html`<${WriteButton} person=${person} />`}
    >
      <${Heard} person=${person} />
    <//>
  `;
  const sections = Object.entries(t.presence).map(([kind, title]) => ({
    title,
    tone: kind === "out" ? "bad" : "",
    people: others.filter((person) => presence(person) === kind),
    row,
  }));
  return html`
    <${Panel} title=${t.reachTitle}>
      <div class="padded">
        <p><b>${reach(group)}</b></p>
        <p class="hint">${t.reachNote}</p>
      </div>
      <${PeopleList} sections=${sections} />
      <div class="actions">
        ${hasSeat(group) && html`<${HealthRow} group=${group} />`}
        <button class="row" onClick=${() => go({ group: group.id, panel: "network" })}>
          <${Icon} name="branches" />${t.technical.title}
        </button>
      </div>
    <//>
  `;
}
