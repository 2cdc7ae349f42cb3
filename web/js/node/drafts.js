// What the user has written and not sent. The node keeps it, because its disk is encrypted and the
// browser's storage is not. That is used only for what the node could not be given.

import { change, onChange, state } from "../state.js";
import { wellFormed } from "../words/text.js";
import { api, coalesced, sleep } from "./api.js";
import { heldNames, heldText, hold, isAllStored, letGo, onHeldChange } from "./held.js";
import { needsDraft, nextKey } from "./outbox.js";

const SAVE_EVERY_MS = 500;
const RETRY_MS = 2000;
/** In the browser's storage each group has an entry of its own, which any tab gives to the node. */
const STRANDED = "stranded-draft-";
/** Earlier versions had all in one. */
const ALL_STRANDED = "stranded-drafts";

export const EMPTY = {
  content: {
    text: "",
    urgent: false,
    position: null,
    reply_to: null,
    mentions: [],
    acknowledge: null,
  },
  quoted: null,
};

/**
 * By group: what only this page has, as `{ content, over, isLate, owner }`. `over` has a digest of each
 * text that it was written over. One that `isLate` could not be given to the node at once.
 */
const unsaved = new Map();
/** By group, `{ content, at }`: what the node was last given, until the page has asked it again. */
const saved = new Map();
/** By group: the message that was picked to be answered. It is another's text, so it is never stored. */
const quotes = new Map();

/** To a browser, any two nodes at one address are the same. So a stored draft says whose it is. */
function storedText(group) {
  const text = heldText(STRANDED + group);
  const owner = JSON.parse(text)?.owner;
  return !owner || owner === state.me?.id ? text : null;
}

const pending = (group) => unsaved.get(group) ?? JSON.parse(storedText(group));

function strandedGroups() {
  const names = heldNames();
  return names.filter((it) => it.startsWith(STRANDED)).map((it) => it.slice(STRANDED.length));
}

const digest = (text) => [...text].reduce((sum, it) => (sum * 65599 + it.codePointAt(0)) | 0, 0);

/** `{ content, quoted }`. Once the node has a draft its word counts, since another device may write too. */
export function draftOf(group) {
  const kept = state.conversations[group]?.draft ?? EMPTY;
  if (saved.get(group)?.at < state.conversationsAskedAt) saved.delete(group);
  const { content } = pending(group) ?? saved.get(group) ?? {};
  if (!content) return kept;
  const quoted = [quotes.get(group), kept.quoted].find((it) => it && it.id === content.reply_to);
  return { content, quoted: quoted ?? null };
}

/** The texts that only this page has. */
export const unsavedTexts = () =>
  [...new Set([...unsaved.keys(), ...strandedGroups()])].map(
    (group) => (unsaved.get(group) ?? JSON.parse(heldText(STRANDED + group))).content.text,
  );

export function setDraft(group, { content }, replaced = draftOf(group).content) {
  const { over = [], isLate } = pending(group) ?? {};
  unsaved.set(group, {
    content,
    over: [...over, digest(replaced.text)],
    isLate,
    owner: state.me?.id,
  });
  // What is stored may just have been sent.
  if (storedText(group)) strand();
  change({});
  save();
}

export function replyTo(group, quoted) {
  quotes.set(group, quoted);
  setDraft(group, { content: { ...draftOf(group).content, reply_to: quoted?.id ?? null } });
}

/** Lets go of what the node has erased. */
export function onErased({ group, what }) {
  quotes.delete(group);
  if (what !== "deleted") return;
  unsaved.delete(group);
  letGo(STRANDED + group);
}

function strand() {
  for (const [group, draft] of unsaved) {
    draft.isLate = true;
    if (hold(STRANDED + group, JSON.stringify(draft))) unsaved.delete(group);
  }
}

/** Keeps what has been written on another device while this draft waited. */
async function takeInOthers(group) {
  const all = await api.get("/app/conversations");
  const theirs = all.find((each) => each.group === group)?.draft?.content;
  const { content, over } = pending(group) ?? {};
  if (!content || !theirs?.text || over.includes(digest(theirs.text))) return;
  const text = wellFormed(content.text);
  if (theirs.text === text) return;
  const mentions = [...new Set([...theirs.mentions, ...content.mentions])];
  const both = { ...content, text: `${theirs.text}\n${text}`, mentions };
  setDraft(group, { content: theirs.text.includes(text) ? theirs : both }, theirs);
}

async function give(group) {
  if (pending(group)?.isLate) await takeInOthers(group);
  const [draft, stored] = [pending(group), storedText(group)];
  if (!draft) return;
  if (!draft.content.text && needsDraft(group)) return void retry();
  const content = { ...draft.content, text: wellFormed(draft.content.text) };
  try {
    // A send with that key ends it, whatever becomes of this page.
    await api.put(`/app/conversations/${group}/draft`, { ...content, retry_key: nextKey(group) });
  } catch (error) {
    // A group may come back, as after a lost disk. Only an empty draft is not worth the wait.
    if (error.status !== 404 || content.text || content.position) throw error;
  }
  saved.set(group, { content, at: performance.now() });
  if (unsaved.get(group) === draft) unsaved.delete(group);
  if (stored && storedText(group) === stored) letGo(STRANDED + group);
}

const retry = coalesced(() => sleep(RETRY_MS).then(() => void save()), 0);

const save = coalesced(async () => {
  for (const group of new Set([...unsaved.keys(), ...strandedGroups()])) {
    await give(group).catch(() => {
      strand();
      retry();
    });
  }
}, SAVE_EVERY_MS);

// A phone ends a page that is out of sight without another word.
document.addEventListener("visibilitychange", () => document.hidden && strandAndSave());
addEventListener("pagehide", strandAndSave);
addEventListener("beforeunload", (event) => {
  strand();
  if (unsaved.size > 0 || !isAllStored()) event.preventDefault();
});
onHeldChange(({ key, oldValue, newValue }) => {
  if (!key?.startsWith(STRANDED)) return;
  // Another tab has given it to the node.
  if (newValue === null)
    saved.set(key.slice(STRANDED.length), { ...JSON.parse(oldValue), at: performance.now() });
  change({});
  save();
});

let owner;
onChange(() => {
  if (owner === state.me?.id) return;
  owner = state.me?.id;
  save();
});

function strandAndSave() {
  strand();
  save();
}

const earlier = JSON.parse(heldText(ALL_STRANDED));
for (const [group, { content }] of Object.entries(earlier ?? {}))
  unsaved.set(group, { content, over: [] });
strandAndSave();
localStorage.removeItem(ALL_STRANDED);
