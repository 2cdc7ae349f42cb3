// One person: the safety number to compare, and the ways to remove them.

import { api } from "../node/api.js";
import { inviteAgain } from "../node/commands.js";
import { useAnswer } from "../node/hooks.js";
import { openDialog, state } from "../state.js";
import { html } from "../ui.js";
import { CommandDialog, Dialog } from "../widgets/dialog.js";
import { hasSeat } from "../words/network.js";
import { isMe, nameOf } from "../words/people.js";
import { count, isolated } from "../words/text.js";
import { openMyCard } from "./my-card.js";

export const openPerson = (group, id) =>
  isMe(id) ? openMyCard() : openDialog(() => html`<${Person} group=${group} id=${id} />`);

const isIn = (group, id) => hasSeat(group) && group.members.some((member) => member.id === id);

function Person({ group, id }) {
  const name = nameOf(group, id);
  const digits = useAnswer(`/people/${id}`)?.safety_number.match(/\d{5}/g);
  const shared = state.groups.filter((each) => isIn(each, id));
  return html`
    <${Dialog} title=${name}>
      <h3>Safety number</h3>
      <p class="safety-number">${digits?.map((five) => html`<code>${five} </code>`)}</p>
      <p class="hint">
        Anyone can pick any name. If ${name} sees this same number for you, in person or over the
        radio, it really is them.
      </p>
      ${
        isIn(group, id)
          ? html`<button onClick=${() => openRemove(group, id)}>Remove from this group</button>`
          : hasSeat(group) &&
            html`<button onClick=${() => openInviteAgain(group, id)}>Invite again</button>`
      }
      ${shared.length > 0 && html`<button class="danger" onClick=${() => openLost(name, id, shared)}>This device is lost</button>`}
    <//>
  `;
}

const openRemove = (group, id) =>
  openDialog(
    () => html`
      <${CommandDialog}
        title="Remove ${nameOf(group, id)}?"
        verb="Remove"
        danger
        command=${() => api.delete(`/groups/${group.id}/members/${id}`)}
      >
        <p>
          They can't read anything that you send from now on. The same goes for each other member,
          from when the removal reaches them.
        </p>
      <//>
    `,
  );

const openInviteAgain = (group, id) =>
  openDialog(
    () => html`
      <${CommandDialog}
        title="Invite ${nameOf(group, id)} again?"
        verb="Invite"
        command=${() => inviteAgain(group, [{ id }])}
      >
        <p>This lets the same device back in. If it was lost, add their new card instead.</p>
      <//>
    `,
  );

const openLost = (name, id, groups) =>
  openDialog(
    () => html`
      <${CommandDialog}
        title="Is ${name}'s device lost?"
        verb="Remove from ${count(groups.length, "group")}"
        danger
        command=${() => api.post(`/people/${id}/lost`)}
      >
        <p>This removes them from every group that you share:</p>
        <ul class="bullets">
          ${groups.map((group) => html`<li>${isolated(group.name)}</li>`)}
        </ul>
        <p class="hint">
          Whoever has the device can still read its old messages. Tell someone in each of their
          other groups, too.
        </p>
      <//>
    `,
  );
