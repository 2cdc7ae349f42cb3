// Holds what the user has sent until the node has it on disk. Each message has a retry key, so
// trying again after a lost answer can't send it twice.

import { change, state } from "../state.js";
import { api, coalesced, sleep } from "./api.js";

const RETRY_MS = 1000;
/** How often, and how many times at most, a message looks whether its sender's joiners are in. */
const JOIN_LOOK_MS = 100;
const MOST_JOIN_LOOKS = 30;

export function send(group, content) {
  const key = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  change({ outbox: [...state.outbox, { key, group, content, error: null }] });
  drain();
}

export const discard = (item) => change({ outbox: state.outbox.filter((each) => each !== item) });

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

addEventListener("beforeunload", (event) => {
  if (state.outbox.length > 0) event.preventDefault();
});
