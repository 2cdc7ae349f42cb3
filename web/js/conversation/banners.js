// What the user should know or decide about a group right now. With nothing to say, nothing shows.

import { openInvite } from "../dialogs/invite.js";
import { openReturns } from "../dialogs/returns.js";
import { api } from "../node/api.js";
import { bringBack, inviteAgain } from "../node/commands.js";
import { useCommand } from "../node/hooks.js";
import { go, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { hasSeat, isUnderWay, updateSentence } from "../words/network.js";
import {
  isMe,
  listOf,
  mayManage,
  nameOf,
  officerName,
  partnerIn,
  personIn,
} from "../words/people.js";

/** More of my updates than this are summed up in one line. */
const MOST_UPDATES = 2;

export function Banners({ group }) {
  const all = [
    ...gap(group),
    ...losses(group),
    ...(hasSeat(group) ? [...decisions(group), ...progress(group)] : []),
    ...myUpdates(group),
  ];
  return html`<${BannerList} all=${all} />`;
}

/** What one of the user's messages waits for, with the same way on as above the conversation. */
export function WhyWaiting({ group, reason }) {
  if (group.unheard.length > 0 || group.is_alone)
    return html`<${BannerList} all=${[unheard(group)]} />`;
  return html`<p class="hint">${group.is_in_doubt ? t.inDoubt : t.waiting[reason].long}</p>`;
}

function BannerList({ all }) {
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
  return html`<div class="banners" role="status">
    ${all.map(banner)}<${Problem} error=${error} />
  </div>`;
}

function* gap({ id }) {
  if (!state.conversations[id]?.has_gap) return;
  const dismiss = () => api.delete(`/app/conversations/${id}/gap`);
  yield { icon: "warning", text: t.replacementGap, choices: [[t.understood, dismiss]] };
}

/** The paths of the replacements that were declined on this page. Later, the person's dialog has the way back. */
const justDeclined = new Set();

function* losses(group) {
  const { wronged, may_bring_back, replacements } = group;
  if (wronged.length > 0) {
    const choices = [
      [t.choose, () => openReturns(group)],
      [t.bringBack(wronged.length), () => bringBack(group, wronged)],
    ];
    const text = t.wronged(listOf(group, wronged));
    yield may_bring_back
      ? { icon: "warning", text, choices }
      : { icon: "warning", text: `${text} ${t.askToBeBroughtBack}` };
  }
  for (const { old, new: heir, officer } of replacements) {
    const path = `/groups/${group.id}/replacements/${heir}`;
    yield {
      icon: "warning",
      text: t.replacement(nameOf(group, old), officerName(officer)),
      choices: [
        [t.notThem, () => api.delete(path).then(() => justDeclined.add(path))],
        [t.confirm, () => api.put(path)],
      ],
    };
  }
  for (const { old, new: heir } of group.declined_replacements) {
    const path = `/groups/${group.id}/replacements/${heir}`;
    const choices = [
      [t.undo, () => api.post(`${path}/offer`)],
      [t.close, () => justDeclined.delete(path)],
    ];
    if (justDeclined.has(path))
      yield { icon: "people", text: t.replacementDeclined(nameOf(group, old)), choices };
  }
}

function* decisions(group) {
  const trouble = { schism: t.schism, refused: t.joinRefused, stranded: t.stranded };
  if (trouble[group.standing]) yield { icon: "warning", text: trouble[group.standing] };
  for (const person of group.parted) {
    const remove = [t.remove, () => api.delete(`/groups/${group.id}/members/${person}`)];
    const choices = mayManage(group) ? [remove] : [];
    yield { icon: "warning", text: t.parted(nameOf(group, person)), choices };
  }
  const { claimant } = group.authority;
  if (claimant) {
    const text = isMe(claimant) ? t.admins.myClaim : t.admins.theirClaim(nameOf(group, claimant));
    yield { icon: "warning", text };
  }
  if (group.shortage) yield { icon: "warning", text: t.shortage[group.shortage] };
  for (const { id } of group.members.filter(({ id }) => group.flooding.includes(id))) {
    const text = t.flooding(nameOf(group, id));
    yield { icon: "warning", text };
  }
  if (group.unheard.length > 0 || group.is_alone) yield unheard(group);
  for (const person of group.two_faced) {
    yield {
      icon: "warning",
      text: t.twoFaced(nameOf(group, person)),
      choices: [[t.remove, () => api.delete(`/groups/${group.id}/members/${person}`)]],
    };
  }
  for (const person of group.questions) {
    const isSuspect = group.suspects.includes(person);
    const remove = isSuspect ? t.remove : t.removeAgain;
    yield {
      icon: "warning",
      text: (isSuspect ? t.suspect : t.question)(nameOf(group, person)),
      choices: [
        [remove, () => api.delete(`/groups/${group.id}/members/${person}`)],
        [t.letStay, () => api.delete(`/groups/${group.id}/questions/${person}`)],
      ],
    };
  }
  // Nobody should be one tap away from inviting a thief's guest again.
  const isGuestOfLost = (id) => personIn(group, personIn(group, id).added_by)?.is_lost;
  const overturned = group.former.filter(
    ({ id, seat, is_lost }) =>
      seat === "overturned" &&
      !is_lost &&
      !group.wronged.includes(id) &&
      !isGuestOfLost(id) &&
      !localStorage.getItem(leftOut(group, id)),
  );
  if (overturned.length > 0 && mayManage(group)) {
    const names = listOf(
      group,
      overturned.map(({ id }) => id),
    );
    yield {
      icon: "warning",
      text: t.cancelledNote(names),
      choices: [
        [t.inviteAgain, () => inviteAgain(group, overturned)],
        [
          t.leaveOut,
          () => overturned.forEach(({ id }) => localStorage.setItem(leftOut(group, id), "yes")),
        ],
      ],
    };
  }
  if (group.members.length === 1 && group.standing === "member" && !partnerIn(group)) {
    yield {
      icon: "people",
      text: t.alone,
      choices: [[t.addPeople, () => openInvite(group)]],
    };
  }
}

function unheard(group) {
  const names = listOf(group, group.unheard);
  if (!group.is_in_doubt && !group.is_alone) return { icon: "warning", text: t.unheard(names) };
  const choices = [[t.passOver, () => api.delete(`/groups/${group.id}/unheard`)]];
  const others = group.members.map(({ id }) => id).filter((id) => !isMe(id));
  if (others.length > MOST_READERS_NAMED) {
    choices.unshift([t.membersAndSettings, () => go({ group: group.id, panel: "members" })]);
  }
  if (state.groups.filter(isHeldUp).length > 1) {
    choices.push([t.passOverEverywhere, () => api.delete("/unheard")]);
  }
  const why = group.is_in_doubt && names ? t.unheardInDoubt(names) : t.startedAlone;
  const readers = t.readers(listOf(group, others, MOST_READERS_NAMED));
  return { icon: "warning", text: `${why} ${readers}`, choices };
}

const MOST_READERS_NAMED = 12;

const isHeldUp = (group) => group.is_alone || (group.is_in_doubt && group.unheard.length > 0);

const leftOut = (group, person) => `left-out/${group.id}/${person}`;

function* progress(group) {
  if (group.is_in_doubt) {
    if (!isHeldUp(group)) yield { text: t.inDoubt };
  } else if (group.waiting && group.waiting !== "question") {
    yield { text: t.waiting[group.waiting].long };
  }
  if (group.to_go > 0) yield { icon: "download", text: t.catchingUp(group.to_go) };
}

function* myUpdates(group) {
  const underWay = state.updates.filter(isUnderWay);
  const again = state.conversations[group.id]?.applied_again ?? [];
  if (underWay.length > MOST_UPDATES) {
    yield { text: t.changesUnderWay(underWay.length) };
    return;
  }
  for (const update of underWay)
    yield { text: updateSentence(group, update, again.includes(update.id)) };
}
