// The network in plain words. Each sentence says only what the node knows.

import { isMe, listOf, nameOf } from "./people.js";
import { ago, count, number } from "./text.js";

const LONG_SILENCE_MS = 2 * 60_000;

export const hasSeat = (group) => group.standing !== "out";

export function reach(group) {
  if (!hasSeat(group)) return "You are not a member";
  const { members } = group;
  if (members.length === 1) return "Only you so far";
  const inReach = members.filter((member) => member.in_reach || isMe(member.id)).length;
  if (inReach === 1) return `No one in reach, of ${count(members.length, "member")}`;
  // An idle node does not probe, so after a long silence its count is only a memory.
  const silence = Math.min(...members.map((member) => member.last_heard_ms_ago ?? Infinity));
  if (silence === Infinity) return `${count(members.length, "member")}, none heard from yet`;
  if (silence > LONG_SILENCE_MS)
    return `${count(members.length, "member")}, last heard ${ago(silence)}`;
  return `${number(inReach)} of ${count(members.length, "member")} in reach`;
}

/** Whether there is recent proof that a member is there, and not just a lack of bad news. */
export const isPresent = ({ last_heard_ms_ago: ms, in_reach }) =>
  in_reach && ms !== null && ms <= LONG_SILENCE_MS;

export function lastHeard({ last_heard_ms_ago: ms, in_reach }) {
  const heard = ms === null ? "not heard from yet" : `heard ${ago(ms)}`;
  return in_reach ? heard : `out of reach, ${heard}`;
}

/** Why the send gate is shut: a few words for a message, and a sentence. */
export const WAITING = {
  listening: {
    short: "for another member",
    long: "This device has just started, and has to hear another member before it sends, in case someone has been removed. If the others are gone for good, remove them.",
  },
  joining: {
    short: "no keys yet",
    long: "This device is waiting for the group's keys from a member in reach.",
  },
  rekeying: {
    short: "changing keys",
    long: "The keys are being changed, so that someone who was removed can't read what you send.",
  },
  question: {
    short: "needs your answer",
    long: "Your messages wait until you answer the question at the top of the conversation.",
  },
};

/** The mark on one of my messages: `{ icon, short, long }`. */
export function deliveryMark(group, { state, holders }) {
  if (state.waiting) {
    const { short, long } = WAITING[state.waiting];
    return { icon: "clock", short: `Waiting: ${short}`, long: `Only on this device. ${long}` };
  }
  if (state === "unsent") {
    const long = "You stopped being a member while it waited. No one has it, and no one will.";
    return { icon: "warning", short: "Not sent", long };
  }
  if (state === "saved") {
    const long =
      "It is on this device and at least two others, so it can't be lost. " +
      "That does not say who has read it.";
    return { icon: "checks", short: "Saved", long };
  }
  if (holders.length === 0) {
    const long = "No one has confirmed it yet. It goes out as soon as a member is in reach.";
    return { icon: "arrow", short: "Sent, not yet confirmed", long };
  }
  const long =
    group.members.length < 3
      ? "A message is called saved once two others hold it, and this group is too small for that."
      : "It will be saved once two others hold it.";
  return { icon: "check", short: `Held by ${listOf(group, holders, 2)}`, long };
}

const REFUSALS = {
  starter_lost_seat: "you were removed by someone who had not seen it",
  group_full: "others filled the group first",
  already_done: "it had been done already",
};

function subject(group, kind) {
  if (kind.join) return `Your invitation of ${nameOf(group, kind.join)}`;
  if (!kind.remove) return "Your key refresh";
  return isMe(kind.remove) ? "Your leaving" : `Your removal of ${nameOf(group, kind.remove)}`;
}

/** One of my updates. `again` says that it had been applied on a branch that then lost. */
export function updateSentence(group, { kind, state, settled }, again) {
  const what = subject(group, kind);
  if (state.refused) return `${what} was refused, because ${REFUSALS[state.refused]}.`;
  if (state === "pending") return `${what} is being applied${again ? " again" : ""}.`;
  if (kind.remove && !settled) return `${what} is not settled: no other member has it yet.`;
  return again ? `${what} was applied again, on the branch that won.` : `${what} is applied.`;
}

/** Whether the user still has to wait for an update. */
export const isUnderWay = ({ kind, state, settled }) =>
  state === "pending" || (state === "applied" && Boolean(kind.remove) && !settled);
