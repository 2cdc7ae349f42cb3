// Commands that take more than one call.

import { api, request } from "./api.js";

/** Invites people whose cards the node already has. */
export async function inviteAgain(group, people) {
  const known = await Promise.all(people.map(({ id }) => api.get(`/people/${id}`)));
  await api.post(`/groups/${group.id}/members`, { cards: known.map(({ card }) => card) });
}

/** Saves a whole conversation as a file, in the format "text" or "json". */
export async function exportConversation(group, format) {
  const response = await request("GET", `/app/conversations/${group.id}/export?format=${format}`);
  saveFile(await response.blob(), `${group.name}.${format === "text" ? "txt" : "jsonl"}`);
}

export function saveFile(blob, name) {
  const href = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
