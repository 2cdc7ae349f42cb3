// @ts-check
// The thread of a node inside the page. It starts the program, and brings it the page's calls.

// @ts-expect-error A desk serves it, from what scripts/build-phone.sh has made.
import load, * as program from "../../program/node.js";
import { gate } from "../node/gate.js";
import { HEARTBEAT_MS, fail, redialAfter, run } from "./host.js";

/** After a reload, the last worker may hold the files for a moment longer than its page held the lock. */
const FILES = { tries: 100, pauseMs: 50 };

/** The calls whose answers the page still reads. */
const wanted = new Set();

/** @param {boolean} isSuspect */
async function start(isSuspect) {
  await load();
  for (let tries = 1; ; tries++) {
    try {
      await program.takeFiles();
      break;
    } catch (error) {
      if (tries === FILES.tries) throw error;
      await new Promise((resolve) => setTimeout(resolve, FILES.pauseMs));
    }
  }
  program.open(isSuspect);
  run(program, `${gate}/${program.ticket()}`);
  postMessage({ isOpen: true });
  setInterval(measureRoom, HEARTBEAT_MS);
  await measureRoom();
}

async function measureRoom() {
  const { quota, usage = 0 } = (await navigator.storage.estimate?.().catch(() => null)) ?? {};
  if (quota) program.setFreeBytes(quota - usage);
}

/** @param {{ id: number, method: string, path: string, type?: string, body?: Blob | string }} call */
async function answer({ id, method, path, type, body }) {
  wanted.add(id);
  const caller = {
    /** @type {(status: number, headers: string) => void} */
    head: (status, headers) => postMessage({ id, status, headers: JSON.parse(headers) }),
    /** @param {Uint8Array} bytes */
    chunk(bytes) {
      postMessage({ id, bytes }, { transfer: [bytes.buffer] });
      return wanted.has(id);
    },
  };
  try {
    const bytes =
      body instanceof Blob
        ? new Uint8Array(await body.arrayBuffer())
        : new TextEncoder().encode(body);
    await program.request(method, path, type, bytes, caller);
    postMessage({ id, isWhole: true });
  } catch {
    postMessage({ id, isWhole: false });
  }
  wanted.delete(id);
}

addEventListener("error", ({ message }) => fail(message));
addEventListener("unhandledrejection", ({ reason }) => fail(reason));
onmessage = ({ data }) => {
  if (data.start) start(data.start.isSuspect);
  else if (data.hasWoken) redialAfter(1);
  else if (data.isDropped) wanted.delete(data.id);
  else answer(data);
};
