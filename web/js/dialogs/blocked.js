// Blocking an inviter, and undoing that.

import { api } from "../node/api.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { CommandDialog, Dialog, Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { PeopleList } from "../widgets/people-list.js";
import { isolated } from "../words/text.js";

/** Where earlier versions kept a blocked person's name, which the node then lacks. */
const nameKey = (id) => `blocked/${id}`;

export function openBlock(id, name) {
  const block = () => api.put(`/blocked/${id}`);
  openDialog(
    () => html`
      <${CommandDialog} title=${t.blockTitle(name)} verb=${t.block} danger command=${block}>
        <p>${t.blockNote}</p>
      <//>
    `,
  );
}

export function BlockedRow() {
  const count = useAnswer("/blocked")?.length;
  if (!count) return null;
  return html`
    <button class="row" onClick=${() => openDialog(Blocked)}>
      <${Icon} name="close" />${t.blocked(count)}
    </button>
  `;
}

function Blocked() {
  const { run, busy, error } = useCommand();
  const blocked = useAnswer("/blocked-people", state.revision);
  async function unblock(id) {
    await api.delete(`/blocked/${id}`);
    localStorage.removeItem(nameKey(id));
  }
  const people = (blocked ?? []).map(({ id, name }) => ({
    id,
    name: name ?? localStorage.getItem(nameKey(id)) ?? id.slice(0, 8),
  }));
  const row = ({ id, name }) => html`
    <div class="beside apart">
      <span class="lines"><b>${isolated(name)}</b></span>
      <button disabled=${busy} onClick=${() => run(() => unblock(id))}>${t.unblock}</button>
    </div>
  `;
  return html`
    <${Dialog} title=${t.blockedTitle}>
      <${PeopleList} sections=${[{ title: t.blockedTitle, people, row }]} />
      ${blocked?.length === 0 && html`<p class="hint">${t.nobodyBlocked}</p>`}
      <${Problem} error=${error} />
    <//>
  `;
}
