// A conversation's entries as single lines.

import { fileOf, titleOf } from "../files/words.js";
import { state } from "../state.js";
import { t } from "../strings/index.js";
import { namesIn } from "./mentions.js";
import { updateSentence } from "./network.js";
import { doer, isMe, isMine, listOf, officerName, partnerIn, who, whom } from "./people.js";
import { coordinates } from "./position.js";
import { RIGHT_TO_LEFT, isolated, span } from "./text.js";
import { isVoid, lead, revisionOf } from "./versions.js";

const GIST_LENGTH = 160;

/** The message that an entry holds, or undefined if it is a notice. */
export const messageOf = ({ what }) => what.shown ?? what.ahead ?? what.late ?? what.accepted;

/** Whether a message asks the user for acknowledgement. A thief with a removed device can't, and none asks a box. */
export const asksMe = (group, { sender, after_removal, content: { acknowledge, mentions } }) =>
  Boolean(acknowledge) &&
  !/^\s*box\s*$/i.test(state.organisation?.verified?.role) &&
  !isMine(group, sender) &&
  !after_removal &&
  (acknowledge === "everyone" || mentions.some((id) => isMine(group, id)));

/** A position in the notation that the user has chosen. */
export const placeName = (position) => coordinates(position, state.notation);

/** Whether the user has yet to give the acknowledgement that an entry asks of them. */
export const owesAnswer = (group, entry) =>
  asksMe(group, messageOf(entry)) && !entry.answered && !isVoid(entry.fate);

/** "7 of 10 acknowledged", and how many can't. */
export const tallyOf = ({ acknowledged, unable, asked }) =>
  t.tally(acknowledged, asked) + (unable > 0 ? `, ${t.unableCount(unable)}` : "");

const directories = new WeakMap();

/**
 * A text in parts, of which every second one is a mention. Those are to be fenced, or a name in a
 * script of the other direction would turn the line around, and draw a number after it to its side.
 */
export function partsOf(text) {
  if (!RIGHT_TO_LEFT.test(text)) return [text];
  const { groups } = state;
  if (!directories.has(groups))
    directories.set(
      groups,
      groups.flatMap(({ members, former }) => [...members, ...former]),
    );
  const named = namesIn(text, directories.get(groups)).filter(({ people }) => people.length > 0);
  const cuts = [0, ...named.flatMap(({ start, end }) => [start, end])];
  return cuts.map((cut, n) => text.slice(cut, cuts[n + 1]));
}

/** The direction of a text, in which its mentions have no say. */
export function directionOf(text) {
  const words = partsOf(text).filter((_, n) => n % 2 === 0);
  const letter = /\p{L}/u.exec(words.join(""))?.[0];
  return !letter ? "auto" : RIGHT_TO_LEFT.test(letter) ? "rtl" : "ltr";
}

/** The start of what a message says. */
export const gistOf = (message) => gist({ ...message.content, file: fileOf(message) });

/** The same for its content, with its file if it has one. */
export function gist({ text, position, file }) {
  const line =
    text.replace(/\s+/g, " ").trim() ||
    (file && titleOf(file)) ||
    (position ? placeName(position) : "");
  const start = isolated(line.length > GIST_LENGTH ? `${line.slice(0, GIST_LENGTH)}…` : line);
  return partsOf(start)
    .map((part, n) => (n % 2 ? `\u2068${part}\u2069` : part))
    .join("");
}

function seatSentence(group, { person, state, by, is_undone, is_without_admin }, also) {
  if (is_undone) return t.removalUndone(whom(group, person));
  if (state === "overturned") return t.invitationCancelled(whom(group, person));
  if (/^0+$/.test(by)) return t.went(whom(group, person));
  if (person === by) return (state === "removed" ? t.left : t.started)(doer(group, by));
  const people = listOf(group, [person, ...also]);
  const sentence = (state === "removed" ? t.removed : t.added)(doer(group, by), people);
  return is_without_admin ? `${sentence} ${t.admins.bypassed}` : sentence;
}

function authoritySentence(group, { admins, claimant }) {
  if (claimant) return t.admins.claimed(doer(group, claimant));
  return admins.length > 0 ? t.admins.are(listOf(group, admins, 8)) : t.admins.none;
}

export function notice(group, { what, also }) {
  const { seat, standing, named, update, twins, unreadable, removal_fell: fell } = what;
  if (what.authority) return authoritySentence(group, what.authority);
  const { lost, replaced, reinstated, removal_missed: missed } = what;
  if (lost) return t.reportedLost(whom(group, lost.person), officerName(lost.officer));
  if (replaced && isMe(replaced.new))
    return `${t.replacedHere(doer(group, replaced.by))} ${t.replacementGap}`;
  if (replaced)
    return t.replaced(
      doer(group, replaced.by),
      whom(group, replaced.old),
      officerName(replaced.officer),
    );
  if (reinstated)
    return t.reinstated(doer(group, reinstated.person), officerName(reinstated.officer));
  if (unreadable) return t.unreadable(doer(group, unreadable));
  if (fell) return t.removalFell(doer(group, fell.by), whom(group, fell.person));
  if (missed) return t.removalMissed(doer(group, missed.by), whom(group, missed.person));
  if (what.expired) return t.expiredUnsaved(what.expired.unsaved);
  if (what.keeping) {
    const { keep_s, by } = what.keeping;
    const rule = keep_s ? t.erasedFromNowOn(span(keep_s)) : t.keptFromNowOn;
    return by ? `${t.changedKeep(doer(group, by))} ${rule}` : rule;
  }
  if (twins?.contents.length === 0) return t.twinsUnquoted(doer(group, twins.sender));
  if (twins) return t.twins(doer(group, twins.sender), ...twins.contents.map(gist));
  if (seat) return seatSentence(group, seat, also);
  if (standing) return t.standing[standing];
  // An update gets an entry only if it was refused or had to be applied again.
  if (update) return updateSentence(group, update, true);
  if (also.length > 0) return t.renamed(doer(group, also[0]), isolated(named));
  return partnerIn(group) ? t.directNote : t.named(isolated(named));
}

/** The order that an entry withdraws, to go after its own words, which may be none. */
export const withdrawnBy = (entry) =>
  revisionOf(messageOf(entry))?.is_withdrawn &&
  entry.replaces?.content.acknowledge &&
  !entry.replaces.after_removal
    ? ` (${t.fates.cancelled}: ${gistOf(entry.replaces)})`
    : "";

/** An entry as the list of groups shows it. */
export function preview(group, entry) {
  const message = messageOf(entry);
  if (!message) return notice(group, entry);
  if (message.after_removal) return t.fromFormerMember;
  const unsent = isMe(message.sender) && entry.delivery?.state === "unsent";
  return `${unsent ? t.notSent : who(group, message.sender)}: ${lead(message, entry.fate)}${gistOf(message)}${withdrawnBy(entry)}`;
}
