// Commands that several screens give.

import { android, saveInDownloads } from "../android/bridge.js";
import { silence } from "../alerts.js";
import { go, groupById } from "../state.js";
import { messageOf, owesAnswer } from "../words/entries.js";
import { faceOf } from "../words/people.js";
import { api, once, request, wordsFor } from "./api.js";
import { refreshAll } from "./follow.js";

const EXTENSIONS = { text: "txt", csv: "csv", json: "jsonl" };

/** Gives a pinned message the tap that it waits for: an acknowledgement, or just a dismissal. */
export function settle(entry) {
  const { id } = messageOf(entry);
  silence(id);
  return owesAnswer(groupById(entry.group), entry)
    ? api.post(`/groups/${entry.group}/messages/${id}/acknowledge`)
    : api.delete(`/app/conversations/${entry.group}/pins/${id}`);
}

/** Opens the direct conversation with a person. */
export async function writeTo(person) {
  const { id } = await api.post(`/people/${person}/direct`);
  await refreshAll();
  go({ group: id });
}

/** Invites people whose cards the node already has. */
export async function inviteAgain(group, people) {
  const known = await Promise.all(people.map(({ id }) => api.get(`/people/${id}`)));
  // The user has been warned that these are the same devices.
  await Promise.all(people.map(({ id }) => api.delete(`/people/${id}/lost`)));
  await once("POST", `/groups/${group.id}/members`, { cards: known.map(({ card }) => card) });
}

/** Removes a member, or someone who waits. It is `forCause` if they can't be trusted. */
export const remove = (group, person, forCause = false) =>
  once("DELETE", `/groups/${group.id}/members/${person}?for_cause=${forCause}`);

/** Withdraws the removal of someone who is still a member. */
export const letStay = (group, person) => api.delete(`/groups/${group.id}/questions/${person}`);

/** Answers at once about several who are in question: some stay, and the others are removed. */
export const answerQuestions = (group, stay, others) =>
  api.post(`/groups/${group.id}/questions`, { stay, remove: others });

/** Lets in people from the waiting list. */
export const letIn = (group, people) =>
  once("POST", `/groups/${group.id}/waiting-list`, { people });

/** Brings back these of the people whom a lost device put out, and gives up on the others. */
export async function bringBack(group, people) {
  const { refused } = await api.post(`/groups/${group.id}/returns`, { people });
  if (refused) throw new Error(wordsFor(refused));
}

/** Saves a whole conversation as a file. */
export async function exportConversation(group, format) {
  const response = await request("GET", `/app/conversations/${group.id}/export?format=${format}`);
  saveFile(await response.blob(), `${faceOf(group).name}.${EXTENSIONS[format]}`);
}

/** How long a page that was opened can be loaded again. */
const PAGE_LIFE_MS = 3600_000;

/**
 * Opens a page to print in a tab of its own, or failing that saves it.
 * @param {() => Promise<Blob>} load
 * @param {string} name
 */
export async function showPage(load, name) {
  // A browser opens a tab only while the tap is fresh.
  const tab = open();
  try {
    const page = new Blob([await load()], { type: "text/html" });
    if (!tab) return saveFile(page, name);
    const address = URL.createObjectURL(page);
    tab.location.replace(address);
    setTimeout(() => URL.revokeObjectURL(address), PAGE_LIFE_MS);
  } catch (error) {
    tab?.close();
    throw error;
  }
}

export function saveFile(blob, name) {
  if (android) return saveInDownloads(blob, name);
  const href = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
