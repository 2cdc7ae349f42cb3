// Holds what the user has sent until the node has it on disk. Each message has a retry key, so
// trying again after a lost answer can't send it twice, and nor can a second tab. Every tab tries
// all that is stored, since the one that stored it may be closed at any time.
//
// The browser's storage is small, and keeps traces of what it has held. So it gets a message only if that
// has to wait, and fits. Until then it has a stub, from which the next page can tell that one was lost.

import { change, onChange, state } from "../state.js";
import { t } from "../strings/index.js";
import { api, coalesced, sleep } from "./api.js";
import { heldNames, heldText, hold, isAllStored, letGo, onHeldChange } from "./held.js";

const RETRY_MS = 1000;
/** As a rule the node takes a message at once. One that it has not by now is shown, and stored. */
const SLOW_MS = 1000;
/** How often, and how many times at most, a message looks whether its sender's joiners are in. */
const JOIN_LOOK_MS = 100;
const MOST_JOIN_LOOKS = 30;

/** In the browser's storage, each message has an entry of its own, so tabs don't undo each other. */
const STORED = "unsent-";
/** It holds a few MB, and texts need room too. Further files wait only in their page. */
const MOST_STORED_FILE_BYTES = 1_200_000;
export const NOT_THEIRS = "written_for_another";

const newKey = () => crypto.getRandomValues(new BigUint64Array(2)).join("-");

const nextKeys = new Map();

/** The key that this page's next message in a group will have. */
export const nextKey = (group) => nextKeys.get(group) ?? nextKeys.set(group, newKey()).get(group);

/** Each page holds a lock of this name for as long as it lives. */
const thisPage = `page ${newKey()}`;
navigator.locks.request(thisPage, () => new Promise(() => {}));
const endedPages = new Map([[thisPage, false]]);

function hasEnded(page) {
  if (!endedPages.has(page)) {
    endedPages.set(page, false);
    navigator.locks.request(page, () => (endedPages.set(page, true), takeStored()));
  }
  return endedPages.get(page);
}

/** `label` stands for its file's name in the stub. */
export function send(group, content, label) {
  const key = nextKey(group);
  nextKeys.delete(group);
  takeStored();
  // The clock may have been set back.
  const at = Math.max(Date.now(), ...state.outbox.map((each) => each.at + 1));
  const item = { key, group, content, at, error: null, owner: state.me.id };
  change({ outbox: [...state.outbox, item] });
  holdStub(item, { text: "", file: content.file && { name: label } });
  setTimeout(() => {
    item.isSlow = true;
    strand();
    change({});
  }, SLOW_MS);
  strand();
  drain(group);
}

const holdStub = (item, content) =>
  hold(
    STORED + item.key,
    JSON.stringify({ ...item, content, error: null, isSlow: false, stubOf: thisPage }),
  );

/** Whether the node's draft may be the only copy of a message that would outlast this page. */
export const needsDraft = (group) =>
  state.outbox.some((item) => item.group === group && !item.isStored && !item.stubOf);

/** Whether something that waits would end with this page. */
export const isFleeting = () =>
  !isAllStored() || state.outbox.some((it) => !it.isStored && (it.isSlow || it.content.file));

/** Whether the node is failing to take what is written in a group. */
const isStalled = (group) =>
  state.outbox.some((item) => item.group === group && (item.error || item.isSlow));

/** What is to be shown as not sent in a group. */
export const stalledIn = (group) =>
  state.link === "down" || isStalled(group) ? state.outbox.filter((it) => it.group === group) : [];

export function discard(item) {
  letGo(STORED + item.key);
  change({ outbox: state.outbox.filter((each) => each !== item) });
}

/** A phone ends a page without a word. Only what the node is failing to take is stored. */
function strand(isLeaving) {
  takeStored();
  let room = MOST_STORED_FILE_BYTES;
  for (const item of state.outbox.filter(({ group }) => isLeaving || isStalled(group))) {
    const { name, size = 0 } = item.content.file ?? {};
    // What was turned down must not go out by itself some other day.
    const error = refused(item)
      ? { ...item.error, message: item.error.message, passing: false }
      : null;
    if (
      (size <= room || item.isStored || !size) &&
      hold(STORED + item.key, JSON.stringify({ ...item, error, isSlow: true, isStored: undefined }))
    )
      item.isStored = true;
    if (item.isStored) room -= size;
    else holdStub(item, { ...item.content, file: name && { name } });
  }
}

/** Takes up what other pages have stored, and lets go of what they have sent or taken back. */
function takeStored() {
  const names = heldNames().filter((name) => name.startsWith(STORED));
  const outbox = state.outbox.filter((it) => !it.isStored || names.includes(STORED + it.key));
  for (const stored of names.flatMap((name) => JSON.parse(heldText(name)) ?? [])) {
    const known = outbox.find(({ key }) => key === stored.key);
    if (known && refused(stored) && stored.error.code !== NOT_THEIRS) known.error = stored.error;
    if (known || (stored.stubOf && !hasEnded(stored.stubOf))) continue;
    outbox.push({ ...stored, isStored: true });
    drain(stored.group);
  }
  change({ outbox: outbox.sort((a, b) => a.at - b.at) });
}

/** Whether the node turned it down for good. It then stays until the user takes it back. */
export const refused = (item) => item.error?.passing === false;

/** Whether the node is known not to have it. */
export const mayTakeBack = (item) => refused(item) || [404, 429].includes(item.error?.status);

/** Runs `work` on an item unless it has gone. Any tabs may try it at once, but none takes it back then. */
const holding = (item, mode, work) =>
  navigator.locks.request(STORED + item.key, { mode }, () => {
    takeStored();
    return state.outbox.includes(item) && work();
  });

/** Takes a message back, and says whether that was in time: a try may have been under way. */
export const takeBack = (item) =>
  holding(item, "exclusive", () => {
    const isInTime = mayTakeBack(item);
    if (isInTime) discard(item);
    return isInTime;
  });

const drains = new Map();

/** One at a time, so that a group gets them in the order written. No group waits for another. */
function drain(group) {
  const next = () => state.outbox.find((item) => item.group === group && !refused(item));
  async function sendAll() {
    for (let item; (item = next());) {
      await holding(item, "shared", () => item === next() && tryToSend(item));
      if (item === next()) await sleep(RETRY_MS);
    }
  }
  if (!drains.has(group)) drains.set(group, coalesced(sendAll, 0));
  drains.get(group)();
}

const notBack = () => ({ status: 404, message: t.groupNotBack, passing: true });
const notTheirs = () => ({
  status: 409,
  message: t.writtenForAnother,
  passing: false,
  code: NOT_THEIRS,
});

async function tryToSend(item) {
  try {
    // A node that has lost its disk gets its groups back as requests, on anyone's word. To send
    // would accept one, and so give the message to members whom the user has not looked over.
    const hasWaited = item.error || item.isSlow || item.stubOf;
    // To a browser, any two nodes at one address are the same.
    if (hasWaited && item.owner && (await api.get("/me")).id !== item.owner) throw notTheirs();
    if (item.stubOf) {
      if (await api.get(`/app/conversations/${item.group}/sent/${item.key}`)) return discard(item);
      throw { status: 410, message: t.pageEnded, passing: false };
    }
    if (hasWaited && (await api.get(`/groups/${item.group}`)).is_request) throw notBack();
    await letJoinersIn(item.group);
    const waited_s = hasWaited ? Math.max(0, Math.round((Date.now() - item.at) / 1000)) : 0;
    // Any tab may have tried one that is stored.
    const first_try = !hasWaited && !item.isStored;
    const { file, ...message } = { ...item.content, retry_key: item.key, first_try, waited_s };
    if (file) await api.post(`/groups/${item.group}/files`, { ...file, size: undefined, message });
    else await api.post(`/groups/${item.group}/messages`, message);
    discard(item);
  } catch (error) {
    // Its key has never stood for anything else. So the node had taken it, and it has expired since.
    if (error.code === "bad_retry_key") return discard(item);
    // A phone that its node has forgotten can be paired again.
    if (error.status === 401) item.error = { status: 0, passing: true };
    else item.error = error.status === 404 ? notBack() : error;
    strand();
    change({});
  }
}

/**
 * A joiner can read only what is sealed after the join's commit, which can take a moment. Whoever
 * adds someone and then greets them means them to read it.
 */
export async function letJoinersIn(group) {
  const isJoining = (update) => update.kind.join && update.state === "pending";

  for (let look = 0; look < MOST_JOIN_LOOKS; look++) {
    if (!(await api.get(`/groups/${group}/updates`)).some(isJoining)) return;
    await sleep(JOIN_LOOK_MS);
  }
}

// What was written for this node goes out once the page is back with it.
let owner;
onChange(() => {
  if (owner === state.me?.id) return;
  owner = state.me?.id;
  for (const item of state.outbox) {
    if (item.error?.code !== NOT_THEIRS || item.owner !== owner) continue;
    item.error = { status: 0, passing: true };
    drain(item.group);
  }
});

document.addEventListener("visibilitychange", () => strand(document.hidden));
addEventListener("pagehide", () => strand(true));
onHeldChange(takeStored);
addEventListener("beforeunload", (event) => {
  strand(true);
  if (!isAllStored() || state.outbox.some((it) => !it.isStored)) event.preventDefault();
});
takeStored();
