// Holds what the user has sent until the node has it on disk. Each message has a retry key, so
// trying again after a lost answer can't send it twice, and nor can a second tab.

import { change, state } from "../state.js";
import { api, coalesced, sleep } from "./api.js";
import { hasTicket } from "./pass.js";

const RETRY_MS = 1000;
/** How often, and how many times at most, a message looks whether its sender's joiners are in. */
const JOIN_LOOK_MS = 100;
const MOST_JOIN_LOOKS = 30;

/** In the browser's storage, each message has an entry of its own, so tabs don't undo each other. */
const STORED = "unsent-";

export function send(group, content) {
  const key = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  change({ outbox: [...state.outbox, { key, group, content, at: Date.now(), error: null }] });
  strand();
  drain();
}

export function discard(item) {
  localStorage.removeItem(STORED + item.key);
  change({ outbox: state.outbox.filter((each) => each !== item) });
}

/** A phone ends a page without a word. Only what the node is failing to take is stored. */
function strand(isLeaving) {
  if (hasTicket || (!isLeaving && !state.outbox.some((item) => item.error))) return;
  for (const item of state.outbox) {
    // What was turned down must not go out by itself some other day.
    const error = refused(item)
      ? { ...item.error, message: item.error.message, passing: false }
      : null;
    localStorage.setItem(STORED + item.key, JSON.stringify({ ...item, error }));
  }
}

/** Whether the node turned it down for good. It then stays until the user takes it back. */
export const refused = (item) => item.error?.passing === false;

// One at a time, so that the node gets messages in the order in which they were written.
const drain = coalesced(async () => {
  for (let item; (item = state.outbox.find((each) => !refused(each)));) {
    try {
      await letJoinersIn(item.group);
      await api.post(`/groups/${item.group}/messages`, { ...item.content, retry_key: item.key });
      discard(item);
    } catch (error) {
      item.error = error;
      strand();
      change({});
      if (!refused(item)) await sleep(RETRY_MS);
    }
  }
}, 0);

/**
 * A joiner can read only what is sealed after the join's commit, which can take a moment. Whoever
 * adds someone and then greets them means them to read it.
 */
async function letJoinersIn(group) {
  const isJoining = (update) => update.kind.join && update.state === "pending";

  for (let look = 0; look < MOST_JOIN_LOOKS; look++) {
    if (!(await api.get(`/groups/${group}/updates`)).some(isJoining)) return;
    await sleep(JOIN_LOOK_MS);
  }
}

document.addEventListener("visibilitychange", () => strand(document.hidden));
addEventListener("pagehide", () => strand(true));
addEventListener("beforeunload", (event) => {
  if (hasTicket && state.outbox.length > 0) event.preventDefault();
});

const stored = Object.keys(localStorage).filter((name) => name.startsWith(STORED));
const outbox = stored.map((name) => JSON.parse(localStorage.getItem(name)));
change({ outbox: outbox.sort((a, b) => a.at - b.at) });
drain();
