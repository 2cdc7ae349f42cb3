// What the user should know or decide about a group right now. With nothing to say, nothing shows.

import { openInvite } from "../dialogs/invite.js";
import { otherSideBanner } from "../dialogs/other-side.js";
import { openReturns } from "../dialogs/returns.js";
import { openQuestions, openWaiting } from "../dialogs/waiting.js";
import { api, hasOwnNode } from "../node/api.js";
import { bringBack, letIn, letStay, remove } from "../node/commands.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { acceptedGroups, go, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { gistOf } from "../words/entries.js";
import { hasSeat, isUnderWay, updateSentence } from "../words/network.js";
import {
  isMe,
  listOf,
  mayManage,
  nameOf,
  officerName,
  partnerIn,
  personIn,
  titleOf,
} from "../words/people.js";
import { span } from "../words/text.js";
import { changeOf } from "../words/versions.js";
import { otherParts } from "./doubles.js";

/** More of my updates than this are summed up in one line. */
const MOST_UPDATES = 2;
/** A banner names so many people. Nobody is let in by a tap that has not named them. */
const MOST_NAMES = 6;

export function Banners({ group }) {
  const all = [
    ...gap(group),
    ...otherParts(group),
    ...losses(group),
    ...(hasSeat(group) ? [...decisions(group), ...progress(group)] : waiting(group)),
    ...myUpdates(group),
  ];
  const hasUnsent = hasSeat(group) && group.unsent.length > 0;
  return html`<${hasUnsent ? WithUnsent : BannerList} group=${group} all=${all} />`;
}

/** The same below the oldest of the user's messages that were not sent. */
function WithUnsent({ group, all }) {
  const path = `/groups/${group.id}/unsent`;
  const first = useAnswer(path, group.unsent[0])?.find(({ id }) => id === group.unsent[0]);
  if (!first) return html`<${BannerList} all=${all} />`;
  const said = [changeOf(first), gistOf(first)].filter(Boolean).join(": ");
  const text = t.handedBack(said, group.unsent.length - 1);
  const choices = [
    [t.discard, () => api.delete(`${path}/${first.id}`)],
    [t.sendNow, () => api.post(`${path}/${first.id}`)],
  ];
  return html`<${BannerList} all=${[{ icon: "warning", text, choices }, ...all]} />`;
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
  const inviter = personIn(group, group.former.find(({ id }) => isMe(id))?.added_by);
  if (inviter?.is_lost && !isMe(inviter.id) && !wronged.some(isMe)) {
    yield { icon: "warning", text: t.myInviterIsLost(nameOf(group, inviter.id)) };
  }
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
  if (group.changed_by_lost) {
    const { by, keep_s, admins } = group.changed_by_lost;
    const answer = (put_back) => () => api.post(`/groups/${group.id}/changed`, { put_back });
    const text = [
      t.changed.by(nameOf(group, by)),
      keep_s && t.changed.keep(span(keep_s)),
      admins && (admins.length > 0 ? t.changed.admins(listOf(group, admins)) : t.changed.open),
    ];
    const choices = [
      [t.changed.leave, answer(false)],
      [t.changed.putBack, answer(true)],
    ];
    yield { icon: "warning", text: text.filter(Boolean).join(" "), choices };
  }
  for (const { old, new: heir, officer } of replacements) {
    const path = `/groups/${group.id}/replacements/${heir}`;
    const text = t.replacement(nameOf(group, old), officerName(officer));
    const isMyOwnWord = group.members.length === 1 && group.members[0].name === officer;
    yield {
      icon: "warning",
      text: isMyOwnWord ? t.ownReplacement(nameOf(group, old)) : text,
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
  if (group.other_side) yield otherSideBanner(group);
  else if (trouble[group.standing]) yield { icon: "warning", text: trouble[group.standing] };
  for (const person of group.parted) {
    const choices = mayManage(group) ? [[t.remove, () => remove(group, person)]] : [];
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
      choices: [[t.remove, () => remove(group, person, true)]],
    };
  }
  yield* questions(group);
  yield* waiting(group);
  if (group.members.length === 1 && group.standing === "member" && !partnerIn(group)) {
    yield {
      icon: "people",
      text: t.alone,
      choices: [[t.addPeople, () => openInvite(group)]],
    };
  }
}

function* waiting(group) {
  const people = [...group.waiting_list, ...group.waiting_singly];
  if (people.length === 0) return;
  const choose = [t.choose, () => openWaiting(group)];
  const choices =
    people.length > MOST_NAMES || group.waiting_singly.length > 0 || !mayManage(group)
      ? [choose]
      : [
          [t.letIn(people.length), () => letIn(group, people)],
          people.length > 1 || !hasSeat(group)
            ? choose
            : [t.leaveOut, () => remove(group, people[0])],
        ];
  const outNote = group.lost_devices_guests.length > 0 ? t.lostGuestsNote : t.waitingNote;
  const note = group.doubted.length > 0 ? t.doubtedNote : outNote;
  yield { icon: "warning", text: note(listOf(group, people, MOST_NAMES)), choices };
}

function* questions(group) {
  const removed = group.questions.filter((id) => !group.suspects.includes(id));
  if (removed.length > 1) {
    const text = t.questions(listOf(group, removed, MOST_NAMES));
    yield { icon: "warning", text, choices: [[t.choose, () => openQuestions(group, removed)]] };
  }
  if (group.suspects.length > 1) {
    const choices = [[t.choose, () => openQuestions(group, group.suspects, true)]];
    yield { icon: "warning", text: t.suspects(listOf(group, group.suspects, MOST_NAMES)), choices };
  }
  for (const person of [removed, group.suspects].filter((list) => list.length === 1).flat()) {
    const isSuspect = group.suspects.includes(person);
    yield {
      icon: "warning",
      text: (isSuspect ? t.suspect : t.question)(nameOf(group, person)),
      choices: [
        [isSuspect ? t.remove : t.removeAgain, () => remove(group, person)],
        [t.letStay, () => letStay(group, person)],
      ],
    };
  }
}

function unheard(group) {
  const names = listOf(group, group.unheard, undefined, group.more_unheard);
  if (!group.is_in_doubt && !group.is_alone) return { icon: "warning", text: t.unheard(names) };
  const choices = [[t.passOver, () => api.delete(`/groups/${group.id}/unheard`)]];
  const others = group.members.map(({ id }) => id).filter((id) => !isMe(id));
  if (others.length > MOST_READERS_NAMED) {
    choices.unshift([t.membersAndSettings, () => go({ group: group.id, panel: "members" })]);
  }
  if (state.groups.filter(isHeldUp).length > 1) {
    choices.push([t.passOverEverywhere, () => api.delete("/unheard")]);
  }
  const why =
    group.is_in_doubt && names
      ? t.unheardInDoubt(names)
      : hasOwnNode
        ? t.phoneStartedAlone
        : t.startedAlone;
  const readers = t.readers(listOf(group, others, MOST_READERS_NAMED));
  const answer = group.answer_waits ? `${t.answerHeld} ` : "";
  return { icon: "warning", text: `${answer}${why} ${readers}`, choices };
}

const MOST_READERS_NAMED = 12;

export const isHeldUp = (group) =>
  group.is_alone || (group.is_in_doubt && group.unheard.length > 0);

/** An order can be answered from any screen, and the tap that lets the answer go is only in its conversation. */
export function HeldAnswers() {
  const isHeld = (group) => group.answer_waits && isHeldUp(group);
  const strip = (group) =>
    html`<button class="strip" key=${group.id} onClick=${() => go({ group: group.id })}>
      ${t.answerHeldIn(titleOf(group))} <u>${t.openToGoOn}</u>
    </button>`;
  const isInView = ({ id }) => id === state.route.group && !state.route.panel;
  return acceptedGroups()
    .filter((it) => isHeld(it) && !isInView(it))
    .map(strip);
}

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
