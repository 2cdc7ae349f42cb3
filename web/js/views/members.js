// The panel about a group: its members, and all that can be done to it.

import { openInvite } from "../dialogs/invite.js";
import { openRename } from "../dialogs/names.js";
import { openExport, openLeave, openRefresh } from "../dialogs/group.js";
import { openPerson } from "../dialogs/person.js";
import { go } from "../state.js";
import { html } from "../ui.js";
import { Avatar } from "../widgets/avatar.js";
import { Icon } from "../widgets/icon.js";
import { Panel } from "../widgets/panel.js";
import { hasSeat, isPresent, lastHeard, reach } from "../words/network.js";
import { byName, isMe, nameOf, whom } from "../words/people.js";

export function MembersPanel({ group }) {
  const seated = hasSeat(group);
  const action = (icon, label, onClick) => html`
    <li>
      <button class="row" onClick=${() => onClick(group)}><${Icon} name=${icon} />${label}</button>
    </li>
  `;
  const people = (list) => html`
    <ul>
      ${list.toSorted(meFirst).map((person) => html`<${PersonRow} key=${person.id} group=${group} person=${person} />`)}
    </ul>
  `;
  return html`
    <${Panel} title="Group">
      <ul class="actions">
        ${seated && action("add", "Add people", openInvite)}
        ${seated && action("pencil", "Rename", openRename)}
        ${action("branches", "Network and keys", ({ id }) => go({ group: id, panel: "network" }))}
        ${seated && action("key", "Refresh keys", openRefresh)}
        ${action("download", "Export conversation", openExport)}
        ${seated && action("leave", "Leave group", openLeave)}
      </ul>
      <h3>${seated ? reach(group) : "Members when you last heard"}</h3>
      ${people(group.members)}
      ${
        group.former.length > 0 &&
        html`<h3>Former members</h3>
          ${people(group.former)}`
      }
    <//>
  `;
}

const meFirst = (a, b) => isMe(b.id) - isMe(a.id) || byName(a, b);

function PersonRow({ group, person }) {
  const { id, seat, added_by } = person;
  const origin = added_by === id ? "Started the group" : `Added by ${whom(group, added_by)}`;
  const status = { removed: "Removed or left", overturned: "Invitation overturned" }[seat];
  return html`
    <li>
      <button class="row" onClick=${() => openPerson(group, id)}>
        <${Avatar} ...${person} />
        <span class="lines">
          <b>${nameOf(group, id)}${isMe(id) && " (you)"}</b>
          <small>${status ?? origin}</small>
          ${!status && !isMe(id) && hasSeat(group) && html`<small class="heard ${isPresent(person) ? "" : "away"}">${lastHeard(person)}</small>`}
        </span>
      </button>
    </li>
  `;
}
