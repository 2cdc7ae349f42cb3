// Who is in reach. "In reach" is claimed only of someone who has lately been heard, and never for
// a mere lack of bad news.

import { t } from "../strings/index.js";
import { ago } from "./text.js";

/** After this long, having been heard says nothing of now. */
const LATELY_MIN = 2;
/** A count whose evidence is all younger than this needs no word on its age. */
const FRESH_MS = 15_000;

/** "in", "out" or "unknown". */
export function presence({ in_reach, last_heard_ms_ago: ms }) {
  // Someone who was never heard may never have been tried.
  if (ms === null) return "unknown";
  if (!in_reach) return "out";
  return ms <= LATELY_MIN * 60_000 ? "in" : "unknown";
}

export function lastHeard({ in_reach, last_heard_ms_ago: ms }) {
  if (ms === null) return t.notHeard;
  return in_reach ? t.heard(ago(ms)) : t.lastHeard(ago(ms));
}

/** One line on a whole group, from its members other than the user, who counts as in reach. */
export function headcount(others) {
  const all = others.length + 1;
  if (all === 1) return t.onlyYou;
  const present = others.filter((member) => presence(member) === "in");
  if (others.some((member) => presence(member) === "unknown"))
    return t.heardCount(present.length + 1, all, LATELY_MIN);
  if (present.length === 0) return t.noneInReach(all);
  const oldest = Math.max(...present.map((member) => member.last_heard_ms_ago));
  if (oldest > FRESH_MS) return t.asOf(present.length + 1, all, ago(oldest));
  return t.inReachCount(present.length + 1, all);
}
