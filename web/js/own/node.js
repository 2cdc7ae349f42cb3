// @ts-check
// The page's hold on a node inside it. One tab at a time runs the worker, and starts another if it fails.

import { change } from "../state.js";

const RESTART_MS = { first: 250, longest: 15_000 };
/** The page before a reload has let go of the lock by then. */
const LOCK_MS = 1000;
const LOCK = "own node";
const WORKER = "/js/own/worker.js";

/** What the screens say about it. */
export const own = {
  /** Whether another tab has it. */
  isElsewhere: false,
  /** @type {string | null} Why the last worker ended, until the next has opened. */
  failure: null,
  /** @type {"away" | "full" | null} What is wrong with the gate. */
  gate: null,
  /** Whether the browser has refused to keep the storage for good. */
  mayBeEvicted: false,
};

/** @param {Partial<typeof own>} news */
const note = (news) => (Object.assign(own, news), change({}));

/** @type {Promise<Worker | null>} Once its node is open. Null if that is not to be waited for. */
let ready = Promise.resolve(null);
/** @type {Map<number, (part: any) => void>} */
const calls = new Map();
let lastId = 0;
const tabs = new BroadcastChannel("own node");

/** Asks the tab that has the node to let go of it. */
export const takeOver = () => tabs.postMessage(null);

/** @param {(path: string) => string} trust Makes a path into what the page may run. */
export function startOwnNode(trust) {
  /** @type {(worker: Worker | null) => void} */
  let onFirstNews;
  ready = new Promise((resolve) => (onFirstNews = resolve));
  holdNode(trust(WORKER), (worker) => {
    onFirstNews(worker);
    ready = Promise.resolve(worker);
  });
  const wake = () => ready.then((worker) => worker?.postMessage({ hasWoken: true }));
  document.addEventListener("visibilitychange", wake);
  addEventListener("online", wake);
  addEventListener("appinstalled", askToKeep);
  askToKeep();
}

/** Firefox asks its user, who may never answer. */
export async function askToKeep() {
  note({ mayBeEvicted: !(await navigator.storage?.persisted()) });
  if (own.mayBeEvicted) note({ mayBeEvicted: !(await navigator.storage?.persist()) });
}

/**
 * Whenever another tab asks, this one gives up the lock or its place in the queue, and queues again.
 * @type {(script: string, onWorker: (worker: Worker | null) => void) => Promise<never>}
 */
async function holdNode(script, onWorker) {
  for (;;) {
    const leave = new AbortController();
    const { signal } = leave;
    tabs.onmessage = () => leave.abort();
    let isWaiting = true;
    // On a busy phone the time can pass although the lock is free, so the browser is asked.
    setTimeout(async () => {
      const { pending = [] } = await navigator.locks.query();
      if (!isWaiting || !pending.some(({ name }) => name === LOCK)) return;
      note({ isElsewhere: true });
      onWorker(null);
    }, LOCK_MS);
    async function keepRunning() {
      isWaiting = false;
      note({ isElsewhere: false });
      for (let failures = 0; !signal.aborted; failures++) {
        await runWorker(script, failures > 0, signal, onWorker);
        await new Promise((resolve) => {
          signal.onabort = resolve;
          setTimeout(
            resolve,
            signal.aborted ? 0 : Math.min(RESTART_MS.first * 2 ** failures, RESTART_MS.longest),
          );
        });
      }
      note({ isElsewhere: true });
    }
    await navigator.locks.request(LOCK, { signal }, keepRunning).catch((error) => {
      if (!signal.aborted) throw error;
    });
    isWaiting = false;
  }
}

/**
 * Runs one until it fails, or until `signal`. Ending it is like a crash, which loses nothing that was confirmed.
 * @type {(script: string, isSuspect: boolean, signal: AbortSignal, onWorker: (worker: Worker | null) => void) => Promise<void>}
 */
async function runWorker(script, isSuspect, signal, onWorker) {
  const worker = new Worker(script, { type: "module" });
  worker.postMessage({ start: { isSuspect } });
  const failure = await new Promise((end) => {
    signal.onabort = () => end(null);
    worker.onerror = ({ message }) => end(message ?? `${script} can't be loaded`);
    worker.onmessage = ({ data }) => {
      if (data.failure) end(data.failure);
      else if ("gate" in data) note(data);
      else if (data.isOpen) (note({ failure: null }), onWorker(worker));
      else calls.get(data.id)?.(data);
    };
  });
  worker.terminate();
  onWorker(null);
  note({ failure, gate: null });
  for (const take of calls.values()) take({ isWhole: false });
}

/**
 * Like `fetch`, for a path of the API.
 * @param {string} path
 * @param {{ method: string, headers: Record<string, string>, body?: Blob | string, signal: AbortSignal }} options
 * @returns {Promise<Response>}
 */
export async function fetchOwn(path, { method, headers, body, signal }) {
  const worker = await ready;
  if (!worker || signal.aborted) throw new Error("no answer");
  const id = ++lastId;
  const breakOff = () => calls.get(id)?.({ isWhole: false });
  function forget() {
    calls.delete(id);
    signal.removeEventListener("abort", breakOff);
  }
  const drop = () => (forget(), worker.postMessage({ id, isDropped: true }));
  signal.addEventListener("abort", breakOff);
  worker.postMessage({ id, method, path, type: headers["content-type"], body });
  return new Promise((resolve, reject) => {
    /** @type {Response} */
    let response;
    /** @type {ReadableStream} */
    const stream = new ReadableStream({
      cancel: drop,
      start: (sink) =>
        void calls.set(id, ({ status, headers, bytes, isWhole }) => {
          if (status) {
            response = new Response(status === 204 ? null : stream, { status, headers });
            // Half of it is of no use, and Firefox reports a fault of the page if it breaks off while it is read.
            if (!response.headers.get("content-type")?.includes("/json")) resolve(response);
          } else if (bytes) sink.enqueue(bytes);
          else if (isWhole) (forget(), sink.close(), resolve(response));
          else {
            const error = new Error("the answer broke off");
            (drop(), sink.error(error), reject(error));
          }
        }),
    });
  });
}
