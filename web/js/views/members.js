// The panel about a group: its members, and all that can be done to it.

import { adminsAction } from "../dialogs/admins.js";
import { openBrief } from "../dialogs/brief.js";
import { openDelete, openExport, openKeep, openLeave } from "../dialogs/group.js";
import { openInvite } from "../dialogs/invite.js";
import { openRename } from "../dialogs/names.js";
import { WriteButton, openPerson } from "../dialogs/person.js";
import { state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { credentials } from "../widgets/credentials.js";
import { Icon } from "../widgets/icon.js";
import { Panel } from "../widgets/panel.js";
import { PeopleList, PersonRow } from "../widgets/people-list.js";
import { hasSeat } from "../words/network.js";
import { isAdmin, isMe, mayManage, partnerIn, whom } from "../words/people.js";

export function MembersPanel({ group }) {
  const seated = hasSeat(group);
  // Whoever writes privately should not find a third person reading along after one wrong tap.
  const isOpen = seated && !partnerIn(group);
  // A member's card is the way back for someone who is stranded, which a schism can hide.
  const mayAdd = mayManage(group) || ["stranded", "schism"].includes(group.standing);
  const admins = isOpen && adminsAction(group);
  const isForeign = group.organisation && group.organisation !== state.organisation?.id;
  const action = (icon, label, onClick) => html`
    <li>
      <button class="row" onClick=${() => onClick(group)}><${Icon} name=${icon} />${label}</button>
    </li>
  `;
  function row(person) {
    const { id, seat, added_by, generation } = person;
    const unasked = generation === 0 ? t.founder : t.cameBack;
    const origin = added_by === id ? unasked : t.addedBy(whom(group, added_by));
    const waits = group.waiting_list.includes(id) || group.waiting_singly.includes(id);
    const whyOut = waits ? t.seat.waiting : t.seat[person.is_removed ? "removed" : seat];
    const write = isOpen && seat === "standing" && !isMe(id);
    return html`
      <${PersonRow}
        person=${person}
        onClick=${() => openPerson(group, id)}
        after=${write && html`<${WriteButton} person=${person} />`}
      >
        ${isAdmin(group, id) && html`<small>${t.admins.label}</small>`}
        <small>${[credentials(person), whyOut ?? origin].filter(Boolean).join(" · ")}</small>
      <//>
    `;
  }
  const sections = [
    { title: seated ? t.memberList : t.lastKnownMembers, people: group.members, row },
    { title: t.formerMembers, people: group.former, row },
  ];
  return html`
    <${Panel} title=${t.group}>
      <ul class="actions">
        ${isOpen && mayAdd && action("add", t.addPeople, openInvite)}
        ${seated && action("brief", t.brief.title, openBrief)}
        ${isOpen && mayManage(group) && action("pencil", t.rename, openRename)}
        ${seated && mayManage(group) && action("clock", t.keepTitle, openKeep)}
        ${admins && action("people", ...admins)} ${action("download", t.exportTitle, openExport)}
        ${seated ? action("leave", t.leaveGroup, openLeave) : action("bin", t.deleteGroup, openDelete)}
      </ul>
      ${seated && !mayManage(group) && html`<p class="hint padded">${t.admins.hint}</p>`}
      ${isForeign && html`<p class="hint padded">${t.foreignGroup}</p>`}
      <${PeopleList} sections=${sections} />
    <//>
  `;
}
