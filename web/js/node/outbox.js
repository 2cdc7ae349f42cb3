// Holds what the user has sent until the node has it on disk. Each message has a retry key, so
// trying again after a lost answer can't send it twice, and nor can a second tab.

import { change, state } from "../state.js";
import { api, coalesced, sleep } from "./api.js";
import { hasTicket } from "./pass.js";

const RETRY_MS = 1000;
/** As a rule the node takes a message at once. One that it has not by now is shown, and stored. */
const SLOW_MS = 1000;
/** How often, and how many times at most, a message looks whether its sender's joiners are in. */
const JOIN_LOOK_MS = 100;
const MOST_JOIN_LOOKS = 30;

/** In the browser's storage, each message has an entry of its own, so tabs don't undo each other. */
const STORED = "unsent-";

export function send(group, content) {
  const key = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  const item = { key, group, content, at: Date.now(), error: null };
  change({ outbox: [...state.outbox, item] });
  setTimeout(() => {
    item.isSlow = true;
    strand();
    change({});
  }, SLOW_MS);
  strand();
  drain(group);
}

/** Whether the node is failing to take what is written in a group. */
export const isStalled = (group) =>
  state.outbox.some((item) => item.group === group && (item.error || item.isSlow));

export function discard(item) {
  localStorage.removeItem(STORED + item.key);
  change({ outbox: state.outbox.filter((each) => each !== item) });
}

/** A phone ends a page without a word. Only what the node is failing to take is stored. */
function strand(isLeaving) {
  if (hasTicket) return;
  for (const item of state.outbox.filter(({ group }) => isLeaving || isStalled(group))) {
    // What was turned down must not go out by itself some other day.
    const error = refused(item)
      ? { ...item.error, message: item.error.message, passing: false }
      : null;
    localStorage.setItem(STORED + item.key, JSON.stringify({ ...item, error, isSlow: true }));
  }
}

/** Whether the node turned it down for good. It then stays until the user takes it back. */
export const refused = (item) => item.error?.passing === false;

/** Whether the node is known not to have it. */
export const mayTakeBack = (item) => refused(item) || item.error?.status === 429;

/** Takes a message back, and says whether that was in time: a try may have been under way. */
export async function takeBack(item) {
  await tries.get(item);
  const isInTime = state.outbox.includes(item) && mayTakeBack(item);
  if (isInTime) discard(item);
  return isInTime;
}

const drains = new Map();
/** The latest try at sending each item. */
const tries = new WeakMap();

/** One at a time, so that a group gets them in the order written. No group waits for another. */
function drain(group) {
  const next = () => state.outbox.find((item) => item.group === group && !refused(item));
  async function sendAll() {
    for (let item; (item = next());) {
      tries.set(item, tryToSend(item));
      await tries.get(item);
      if (item === next()) await sleep(RETRY_MS);
    }
  }
  if (!drains.has(group)) drains.set(group, coalesced(sendAll, 0));
  drains.get(group)();
}

async function tryToSend(item) {
  try {
    await letJoinersIn(item.group);
    await api.post(`/groups/${item.group}/messages`, { ...item.content, retry_key: item.key });
    discard(item);
  } catch (error) {
    item.error = error;
    strand();
    change({});
  }
}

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
// Another tab has sent it, or its user has taken it back.
addEventListener("storage", ({ key, newValue }) => {
  const gone = newValue === null && state.outbox.find((item) => STORED + item.key === key);
  if (gone) discard(gone);
});
addEventListener("beforeunload", (event) => {
  if (hasTicket && state.outbox.length > 0) event.preventDefault();
});

const stored = Object.keys(localStorage).filter((name) => name.startsWith(STORED));
const outbox = stored.map((name) => JSON.parse(localStorage.getItem(name)));
change({ outbox: outbox.sort((a, b) => a.at - b.at) });
outbox.forEach(({ group }) => drain(group));
