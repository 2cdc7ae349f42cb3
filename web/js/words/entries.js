// A conversation's entries as single lines.

import { updateSentence } from "./network.js";
import { isMe, listOf, who, whom } from "./people.js";
import { coordinates } from "./position.js";
import { isolated } from "./text.js";

const GIST_LENGTH = 160;

/** The message that an entry holds, or undefined if it is a notice. */
export const messageOf = ({ what }) => what.shown ?? what.ahead ?? what.late ?? what.accepted;

/** The start of what a message says. */
export function gist({ text, position }) {
  const line = text.replace(/\s+/g, " ").trim() || (position ? coordinates(position) : "");
  return isolated(line.length > GIST_LENGTH ? `${line.slice(0, GIST_LENGTH)}…` : line);
}

const STANDINGS = {
  member: "You are a member.",
  out: "You are no longer a member.",
  schism: "This group has split in two.",
};

function seatSentence(group, { person, state, by }, also) {
  if (state === "overturned") return `The invitation of ${whom(group, person)} was overturned.`;
  if (person === by)
    return `${who(group, by)} ${state === "removed" ? "left" : "started the group"}.`;
  return `${who(group, by)} ${state === "removed" ? "removed" : "added"} ${listOf(group, [person, ...also])}.`;
}

function twinsSentence(group, { sender, contents }) {
  const [one, other = "nothing"] = contents.map((content) => `“${gist(content)}”`);
  return `${who(group, sender)} told members different things: some were shown ${one}, and others ${other}.`;
}

export function notice(group, { what, also }) {
  const { seat, standing, named, update, twins, unreadable } = what;
  if (unreadable)
    return `${who(group, unreadable)} sent a message that can't be opened. Their device is faulty, or has been tampered with.`;
  if (twins) return twinsSentence(group, twins);
  if (seat) return seatSentence(group, seat, also);
  if (standing) return STANDINGS[standing];
  // An update gets an entry only if it was refused or had to be applied again.
  if (update) return updateSentence(group, update, true);
  return `The group is named “${isolated(named)}”.`;
}

/** An entry as the list of groups shows it. */
export function preview(group, entry) {
  const message = messageOf(entry);
  if (!message) return notice(group, entry);
  if (message.after_removal) return "A message from a former member";
  const unsent = isMe(message.sender) && entry.delivery?.state === "unsent";
  return `${unsent ? "Not sent" : who(group, message.sender)}: ${gist(message.content)}`;
}
