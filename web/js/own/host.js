// @ts-check
// What the node's program imports from its worker: a clock, turns, and the line to a gate.
// crates/tidewater-browser/src/browser.rs says what each is for.

/** The gate's, which crates/tidewater-api/src/gate.rs sets. */
export const HEARTBEAT_MS = 4000;
const FIRST_PAUSE_MS = 250;
/** TCP would queue without end what a radio drops, and the node would never learn to slow down. */
const MOST_QUEUED_BYTES = 256 << 10;
/** The code with which a full gate closes a line. */
const TRY_LATER = 1013;

/**
 * @typedef {object} Program
 * @property {() => number} takeTurn
 * @property {(frame: string) => void} onText
 * @property {(frame: Uint8Array) => void} onBytes
 */

/** @type {{ program: Program, url: string } | null} */
let running = null;
/** @type {WebSocket | undefined} */
let socket;
let [turnTimer, dialTimer, heardAt, pauseMs, isTurnWanted] = [0, 0, 0, FIRST_PAUSE_MS, false];

/** @type {(program: Program, url: string) => void} */
export function run(program, url) {
  running = { program, url };
  redial();
  setInterval(() => {
    send('"beat"');
    redialAfter(3);
  }, HEARTBEAT_MS);
}

/** @param {unknown} reason */
export function fail(reason) {
  running = null;
  socket?.close();
  postMessage({ failure: String(reason) });
  close();
}

export const steadyMs = () => performance.now();

/** A timer of no length would take 4 ms, or a second in a tab that is out of sight. */
const atOnce = new MessageChannel();
/** @type {(() => void)[]} */
const queue = [];
atOnce.port1.onmessage = () => queue.shift()?.();

/** @type {(work: () => void, ms: number) => number} */
export function later(work, ms) {
  if (ms > 0) return setTimeout(work, Math.ceil(ms));
  queue.push(work);
  atOnce.port2.postMessage(null);
  return 0;
}

export function wantTurn() {
  if (!isTurnWanted) later(turn, 0);
  isTurnWanted = true;
}

function turn() {
  isTurnWanted = false;
  clearTimeout(turnTimer);
  if (running) turnTimer = later(wantTurn, running.program.takeTurn());
}

/** @param {string | Uint8Array<ArrayBuffer>} frame */
export function send(frame) {
  if (socket?.readyState === WebSocket.OPEN && socket.bufferedAmount < MOST_QUEUED_BYTES)
    socket.send(frame);
}

/**
 * Gives up a line that has missed so many heartbeats. Only the wall clock is sure to count a sleep.
 * @param {number} beats
 */
export function redialAfter(beats) {
  if (Math.abs(Date.now() - heardAt) > (beats + 0.25) * HEARTBEAT_MS) redial();
}

/** Every camp's gate answers to the same name, so this finds whichever is there. */
export function redial() {
  if (!running) return;
  clearTimeout(dialTimer);
  if (socket) {
    if (socket.readyState === WebSocket.CONNECTING) postMessage({ gate: "away" });
    socket.onclose = socket.onmessage = null;
    socket.close();
  }
  heardAt = Date.now();
  socket = new WebSocket(running.url);
  socket.binaryType = "arraybuffer";
  socket.addEventListener("message", () => postMessage({ gate: null }), { once: true });
  socket.onmessage = ({ data }) => {
    [heardAt, pauseMs] = [Date.now(), FIRST_PAUSE_MS];
    if (typeof data === "string") running?.program.onText(data);
    else running?.program.onBytes(new Uint8Array(data));
  };
  socket.onclose = ({ code }) => {
    // A line ends with every sleep, which is no news unless the next fails too.
    if (pauseMs > FIRST_PAUSE_MS) postMessage({ gate: code === TRY_LATER ? "full" : "away" });
    dialTimer = setTimeout(redial, pauseMs * (0.5 + Math.random()));
    pauseMs = Math.min(2 * pauseMs, HEARTBEAT_MS);
  };
}
