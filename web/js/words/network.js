// The network in plain words. Each sentence says only what the node knows.

import { state } from "../state.js";
import { t } from "../strings/index.js";
import { isMe, listOf, nameOf, partnerIn } from "./people.js";
import { headcount, lastHeard } from "./reach.js";

export const hasSeat = (group) => group.standing !== "out";

export const othersIn = (group) => group.members.filter(({ id }) => !isMe(id));

/** Whether there is anyone to write to: the user has a seat, and so has the other in a private conversation. */
export const mayWrite = (group) =>
  hasSeat(group) && (partnerIn(group)?.seat ?? "standing") === "standing";

export function reach(group) {
  if (!hasSeat(group)) return t.notAMember;
  const partner = partnerIn(group);
  if (!partner) return headcount(othersIn(group));
  return `${t.direct} · ${t.seat[partner.seat] ?? lastHeard(partner)}`;
}

/**
 * The mark on one of my messages: `{ icon, short, long }`. People read ticks as "delivered", so a
 * message has them only once every other member's device has signed for it.
 */
export function deliveryMark(group, { state, holders }) {
  if (state.waiting) {
    return { icon: "clock", short: t.waitingMark(t.waiting[state.waiting].short) };
  }
  if (state === "unsent") return { icon: "warning", short: t.notSent, long: t.notSentNote };
  const others = othersIn(group);
  if (holders.length === 0) {
    return others.length === 0
      ? { icon: "warning", short: t.unconfirmedAlone }
      : { icon: "arrow", short: t.unconfirmed, long: t.unconfirmedNote };
  }
  const isWithAll = others.length > 0 && others.every(({ id }) => holders.includes(id));
  if (state === "saved") {
    return isWithAll
      ? { icon: "checks", short: t.savedAndReached }
      : { icon: "disk", short: t.saved, long: t.savedNote };
  }
  const names = listOf(group, holders, 2);
  return isWithAll
    ? { icon: "checks", short: t.reachedOne(names) }
    : { icon: "arrow", short: t.reachedSoFar(names), long: t.notSavedNote };
}

function subject(group, kind) {
  if (kind.join) return t.change.join(nameOf(group, kind.join));
  if (!kind.remove) return t.change.refresh;
  return isMe(kind.remove) ? t.change.leave : t.change.remove(nameOf(group, kind.remove));
}

/** One of my updates. `again` says that it had been applied on a branch that then lost. */
export function updateSentence(group, { kind, state, settled }, again) {
  const what = subject(group, kind);
  // A leave loses its own starter's seat, so that reason only means that nobody has heard of it.
  if (state.refused === "starter_lost_seat" && isMe(kind.remove)) return t.changeUnsettled(what);
  // The word on a join is about one seat, which may have ended before this device knew.
  const isDone = state === "applied" || state.refused === "already_done";
  if (isDone && kind.join && group.members.every(({ id }) => id !== kind.join))
    return t.changeOutlived(what);
  if (state.refused) return t.changeRefused(what, t.refusal[state.refused]);
  if (state === "pending") return t.changePending(what, again);
  return kind.remove && !settled ? t.changeUnsettled(what) : t.changeApplied(what, again);
}

/** Whether the user still has to wait for an update. */
export const isUnderWay = ({ kind, state, settled }) =>
  state === "pending" || (state === "applied" && Boolean(kind.remove) && !settled);
