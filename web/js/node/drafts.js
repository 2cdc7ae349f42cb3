// What the user has written and not sent. The node keeps it, because its disk is encrypted and the
// browser's storage is not. That is used only for what the node could not be given.

import { change, state } from "../state.js";
import { api, coalesced, sleep } from "./api.js";
import { hasTicket } from "./pass.js";

const SAVE_EVERY_MS = 500;
const RETRY_MS = 2000;
const STRANDED = "stranded-drafts";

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

/** By group: what has been written on this page, and which of that the node lacks. */
const written = new Map(Object.entries(JSON.parse(localStorage.getItem(STRANDED)) ?? {}));
const unsaved = new Set(written.keys());

/** `{ content, quoted }`. */
export const draftOf = (group) => written.get(group) ?? state.conversations[group]?.draft ?? EMPTY;

export function setDraft(group, draft) {
  written.set(group, draft);
  unsaved.add(group);
  change({});
  save();
}

export function replyTo(group, quoted) {
  setDraft(group, { content: { ...draftOf(group).content, reply_to: quoted?.id ?? null }, quoted });
}

function strand() {
  if (hasTicket) return;
  const drafts = Object.fromEntries([...unsaved].map((group) => [group, written.get(group)]));
  if (unsaved.size > 0) localStorage.setItem(STRANDED, JSON.stringify(drafts));
  else localStorage.removeItem(STRANDED);
}

const save = coalesced(async () => {
  for (const group of [...unsaved]) {
    const draft = written.get(group);
    const content = { ...draft.content, text: draft.content.text.toWellFormed() };
    try {
      await api.put(`/app/conversations/${group}/draft`, content);
    } catch (error) {
      if (error.passing || error.status === 401) {
        strand();
        sleep(RETRY_MS).then(save);
        return;
      }
    }
    if (written.get(group) === draft) unsaved.delete(group);
  }
  if (localStorage.getItem(STRANDED)) strand();
}, SAVE_EVERY_MS);

// A phone ends a page that is out of sight without another word.
document.addEventListener("visibilitychange", () => document.hidden && strand());
addEventListener("pagehide", strand);
addEventListener("beforeunload", (event) => {
  if (hasTicket && unsaved.size > 0) event.preventDefault();
});
save();
