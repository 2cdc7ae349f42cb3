// Calls the node's HTTP API.

import { fetchOwn } from "../own/node.js";
import { change, state } from "../state.js";
import { t } from "../strings/index.js";
import { gate } from "./gate.js";
import { collectParcels, unlock } from "./held.js";
import { forgetPort, hasTicket, isOverheard, passFor } from "./pass.js";
import { store } from "../storage.js";

/** The node said no (`status` is HTTP's), or did not answer (`status` is 0). */
export class ApiError extends Error {
  constructor(status, message, code) {
    super(message);
    this.status = status;
    this.code = code;
  }

  /** Whether the same call may work a moment later. */
  get passing() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

/** Whoever answers does not have the page's token. They were sent nothing, so nothing is refused. */
class Unproven extends ApiError {
  get passing() {
    return true;
  }
}

/** Whether the node is inside this page. */
export const hasOwnNode = gate !== null;

/** Whether the node is another device than the one that shows this page. */
export const onPhone = location.protocol === "https:" && !hasOwnNode;

/** The code in a link that `tidewater pair` made. Another node's is not sent to this one. */
export const codeIn = (link) => link.startsWith(`${origin}/#pair=`) && link.split("=")[1];

function findToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  // A page that frames the app has to bring the token, so one without it has nothing to
  // trick the user into clicking.
  if (top !== self) return given;
  if (given) {
    store("token", given);
    forgetPort();
    history.replaceState(history.state, "", location.pathname);
  }
  return localStorage.getItem("token");
}

let token = findToken();
/** What a ticket was traded for. It is in this page's memory, and nowhere else. */
let lastingToken = null;
/** The promise of what is sent in place of the token. See `pass.js`. */
let pass = null;
addEventListener("hashchange", () => {
  token = findToken();
  pass = null;
  change({});
});

/** Trades a pairing code for this phone's own token. */
export async function pair(code) {
  ({ token } = await (await send("POST", "/pair", { code })).json());
  store("token", token);
  history.replaceState(history.state, "", location.pathname);
  change({ link: "starting", me: null });
}

const noAnswer = () => new ApiError(0, onPhone ? t.errors.out_of_reach : t.errors.no_answer);

let line = new AbortController();

/**
 * Fails every call that is under way: left alone, one into silence would hang for minutes. Whoever
 * answers next has to prove again that it is the node.
 */
export function hangUp() {
  pass = null;
  line.abort();
  line = new AbortController();
}

/** The response to a call that succeeded. Throws an `ApiError` otherwise. */
export const request = (method, path, body, signal) => send(method, `/v1${path}`, body, signal);

/** Takes over what waited in the page of an earlier link. */
export const takeParcels = () =>
  collectParcels(async (proofs) => (await send("POST", "/parcels/collect", { proofs })).json());

async function getPass(signal) {
  const proven = await passFor(lastingToken ?? token, signal);
  if (proven && !proven.isByTicket) unlock(lastingToken ?? token);
  if (!proven?.isByTicket || !hasTicket) return proven?.pass ?? null;
  const headers = { authorization: `Bearer ${proven.pass}` };
  const response = await fetch("/token", { headers, signal });
  if (!response.ok) throw new Error("the node has started again");
  lastingToken = await response.json();
  unlock(lastingToken);
  return proven.pass;
}

/** A phone knows its node by its certificate. */
async function credential() {
  if (onPhone || hasOwnNode) return token;
  const asked = (pass ??= getPass(line.signal));
  const proven = await asked.catch(() => undefined);
  if (proven && !isOverheard()) return proven;
  if (pass === asked) pass = null;
  throw proven !== undefined ? new Unproven(401, t.errors.no_answer) : noAnswer();
}

/** A signal for one call, which ends with the line or with `signal`. That has to be aborted in the end. */
function orHangUp(signal) {
  const either = new AbortController();
  if (signal.aborted) either.abort();
  line.signal.addEventListener("abort", () => either.abort(), { signal });
  signal.addEventListener("abort", () => either.abort());
  return either.signal;
}

async function send(method, path, body, signal) {
  const sentWith = await credential();
  const headers = { authorization: `Bearer ${sentWith}` };
  const isFile = body instanceof Blob;
  if (body) headers["content-type"] = isFile ? "application/octet-stream" : "application/json";
  let response;
  try {
    response = await (hasOwnNode ? fetchOwn : fetch)(path, {
      method,
      headers,
      signal: signal ? orHangUp(signal) : line.signal,
      body: isFile ? body : body && JSON.stringify(body),
    });
  } catch {
    pass = null;
    throw noAnswer();
  }
  if (response.ok) return response;
  const { error, message = response.statusText } = await response.json().catch(() => ({}));
  if (response.status === 401) {
    pass = null;
    // The phone has been paired meanwhile, or the node has started again.
    if ((await credential()) !== sentWith) return send(method, path, body, signal);
  }
  throw new ApiError(response.status, wordsFor({ error, message }), error);
}

/** What to tell the user of a problem that the node has named. */
export const wordsFor = ({ error, message }) =>
  t.errors[error] ?? `${message.replace(/^./, (first) => first.toUpperCase())}.`;

async function call(method, path, body, signal) {
  const response = await request(method, path, body, signal);
  const text = await response.text().catch(() => Promise.reject(noAnswer()));
  return text ? JSON.parse(text) : null;
}

/** The retry keys that this page has made, and has yet to use. */
const untried = new Set();

/** A retry key whose first use says so. */
export function newRetryKey() {
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  untried.add(key);
  return key;
}

export const api = {
  get(path, query = {}, signal = undefined) {
    const search = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
    return call("GET", String(search) ? `${path}?${search}` : path, undefined, signal);
  },
  post: (path, body) =>
    call("POST", path, untried.delete(body?.retry_key) ? { ...body, first_try: true } : body),
  put: (path, body) => call("PUT", path, body),
  delete: (path) => call("DELETE", path),
};

/** The retry keys of the commands that the open dialog has given. */
let given = { dialog: null, keys: new Map() };

/** A command that the node carries out once, however often one dialog repeats it after a lost answer. */
export function once(method, path, body) {
  if (!state.dialog || given.dialog !== state.dialog)
    given = { dialog: state.dialog, keys: new Map() };
  const command = JSON.stringify([method, path, body]);
  if (!given.keys.has(command))
    given.keys.set(command, crypto.getRandomValues(new Uint32Array(4)).join("-"));
  const joint = path.includes("?") ? "&" : "?";
  return call(method, `${path}${joint}retry_key=${given.keys.get(command)}`, body);
}

/**
 * `work`, made to run one at a time with a pause between. All calls that come meanwhile share the
 * next run, and resolve when that one ends.
 */
export function coalesced(work, pauseMs) {
  let rested = Promise.resolve();
  let next = null;
  function start() {
    next = null;
    const run = work();
    rested = Promise.allSettled([run]).then(() => sleep(pauseMs));
    return run;
  }
  return () => (next ??= rested.then(start));
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
