// What the user should know or decide about a group right now. With nothing to say, nothing shows.

import { openInvite } from "../dialogs/invite.js";
import { api } from "../node/api.js";
import { inviteAgain } from "../node/commands.js";
import { useCommand } from "../node/hooks.js";
import { state } from "../state.js";
import { html } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { WAITING, hasSeat, isUnderWay, updateSentence } from "../words/network.js";
import { listOf, nameOf } from "../words/people.js";
import { number } from "../words/text.js";

/** More of my updates than this are summed up in one line. */
const MOST_UPDATES = 2;

const SHORTAGE = {
  disk: "This device's storage is nearly full, so no messages are sent or received. Free some space, and what you missed will arrive.",
  ledger:
    "This group has had all the changes that it can hold, so nobody can be added. Start a new group.",
};

export function Banners({ group }) {
  const { run, busy, error } = useCommand();
  const button = ([label, work]) =>
    html`<button disabled=${busy} onClick=${() => run(work)}>${label}</button>`;
  const banner = ({ icon = "clock", text, choices = [] }) => html`
    <div class="banner ${icon}">
      <${Icon} name=${icon} />
      <p>${text}</p>
      ${choices.length > 0 && html`<div class="buttons">${choices.map(button)}</div>`}
    </div>
  `;
  const all = [
    ...(hasSeat(group) ? [...decisions(group), ...progress(group)] : []),
    ...myUpdates(group),
  ];
  return html`<div class="banners" role="status">
    ${all.map(banner)}<${Problem} error=${error} />
  </div>`;
}

function* decisions(group) {
  if (group.standing === "schism") {
    const text =
      "This group has split in two: each side removed the other, and neither can read the other's " +
      "new messages. Check in person who is on the other side before adding them again.";
    yield { icon: "warning", text };
  }
  if (group.shortage) yield { icon: "warning", text: SHORTAGE[group.shortage] };
  for (const { id } of group.members.filter(({ id }) => group.flooding.includes(id))) {
    const text = `${nameOf(group, id)} is sending far more than a person could, and is being held back. Ask them to stop, or remove them.`;
    yield { icon: "warning", text };
  }
  for (const person of group.two_faced) {
    yield {
      icon: "warning",
      text: `${nameOf(group, person)} has told members different things in one message, which takes a tampered device. Trust nothing from it.`,
      choices: [["Remove", () => api.delete(`/groups/${group.id}/members/${person}`)]],
    };
  }
  for (const person of group.questions) {
    yield {
      icon: "warning",
      text: `You had removed ${nameOf(group, person)}, who is still in this group. Your messages wait until you choose.`,
      choices: [
        ["Remove again", () => api.delete(`/groups/${group.id}/members/${person}`)],
        ["Let them stay", () => api.delete(`/groups/${group.id}/questions/${person}`)],
      ],
    };
  }
  const overturned = group.former.filter(
    ({ id, seat }) => seat === "overturned" && !localStorage.getItem(leftOut(group, id)),
  );
  if (overturned.length > 0) {
    const names = listOf(
      group,
      overturned.map(({ id }) => id),
    );
    yield {
      icon: "warning",
      text: `The invitation of ${names} was overturned: whoever made it had been removed, or the group was full.`,
      choices: [
        ["Invite again", () => inviteAgain(group, overturned)],
        [
          "Leave out",
          () => overturned.forEach(({ id }) => localStorage.setItem(leftOut(group, id), "yes")),
        ],
      ],
    };
  }
  if (group.members.length === 1 && group.standing === "member") {
    yield {
      icon: "people",
      text: "No one else is here yet.",
      choices: [["Add people", () => openInvite(group)]],
    };
  }
}

const leftOut = (group, person) => `left-out/${group.id}/${person}`;

function* progress(group) {
  if (group.waiting && group.waiting !== "question") yield { text: WAITING[group.waiting].long };
  if (group.to_go > 0)
    yield { icon: "download", text: `Catching up, ${number(group.to_go)} to go.` };
}

function* myUpdates(group) {
  const underWay = state.updates.filter(isUnderWay);
  const again = state.conversations[group.id]?.applied_again ?? [];
  if (underWay.length > MOST_UPDATES) {
    yield { text: `${number(underWay.length)} of your changes to the group are still under way.` };
    return;
  }
  for (const update of underWay)
    yield { text: updateSentence(group, update, again.includes(update.id)) };
}
