// @ts-check
// Where texts wait that the node could not be given: the browser's storage.
//
// At a ticket's link, whoever takes the node's port can read that. So there they are sealed under the token,
// which is only in memory. A page that has lost it in a reload leaves them with the node as parcels, for the
// page of the next link: see crates/tidewater/src/server/parcels.rs.

import { change } from "../state.js";
import { store } from "../storage.js";
import { hasTicket, sign } from "./pass.js";

const SEALED = "sealed-";
const NONCE_BYTES = 12;

/** @typedef {{ sealed: string, proof: string }} Parcel */
/** @typedef {{ key: string | null, oldValue: string | null, newValue: string | null }} News */

/** @type {((news: News) => void)[]} */
const listeners = [];
/** @param {News} news */
const tell = (news) => listeners.forEach((listener) => listener(news));

/** @type {Map<string, string>} What is sealed, or is to be. */
const texts = new Map();
/** @type {Set<string>} Those of them that the storage does not have. */
const unstored = new Set();
/** @type {(token: string) => void} */
let onToken;
/** @type {Promise<string>} */
const token = new Promise((resolve) => (onToken = resolve));
/** Sealing and opening take turns, so that the last word on a name stays the last. */
let turns = token.then(() => {});
/** @param {() => Promise<unknown>} work */
const inTurn = (work) =>
  (turns = turns.then(work).then(
    () => change({}),
    () => {},
  ));

/** @param {string} token */
export const unlock = (token) => onToken(token);

/** @param {(news: News) => void} listener Is told what other pages have done. */
export const onHeldChange = (listener) => void listeners.push(listener);

export const heldNames = () =>
  hasTicket ? [...texts.keys()].filter(heldText) : Object.keys(localStorage);

/** @param {string} name */
export function heldText(name) {
  if (!hasTicket) return localStorage.getItem(name);
  return unstored.has(name) || SEALED + name in localStorage ? (texts.get(name) ?? null) : null;
}

/** Whether all that has been taken would outlast the page. */
export const isAllStored = () => unstored.size === 0;

/**
 * Says whether it has taken the text.
 * @type {(name: string, text: string) => boolean}
 */
export function hold(name, text) {
  if (!hasTicket) return store(name, text);
  if (heldText(name) === text) return true;
  texts.set(name, text);
  unstored.add(name);
  inTurn(async () => {
    const parcel = JSON.stringify(await seal([name, text]));
    if (texts.get(name) === text && store(SEALED + name, parcel)) unstored.delete(name);
  });
  return true;
}

/** @param {string} name */
export function letGo(name) {
  texts.delete(name);
  unstored.delete(name);
  localStorage.removeItem(hasTicket ? SEALED + name : name);
}

/** @type {(way: "encrypt" | "decrypt", iv: BufferSource, bytes: BufferSource) => Promise<Uint8Array>} */
async function cipher(way, iv, bytes) {
  const secret = new TextEncoder().encode(await sign(await token, "key for parcels"));
  const raw = await crypto.subtle.digest("SHA-256", secret);
  const key = await crypto.subtle.importKey("raw", raw, "AES-GCM", false, [way]);
  return new Uint8Array(await crypto.subtle[way]({ name: "AES-GCM", iv }, key, bytes));
}

/** @type {(entry: string[]) => Promise<Parcel>} */
async function seal(entry) {
  const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const bytes = await cipher("encrypt", iv, new TextEncoder().encode(JSON.stringify(entry)));
  const sealed = btoa([...iv, ...bytes].map((it) => String.fromCharCode(it)).join(""));
  return { sealed, proof: await sign(await token, `parcel ${sealed}`) };
}

/** @type {(parcel: Parcel) => Promise<string[]>} */
async function open({ sealed }) {
  const all = Uint8Array.from(atob(sealed), (it) => it.charCodeAt(0));
  const bytes = await cipher("decrypt", all.slice(0, NONCE_BYTES), all.slice(NONCE_BYTES));
  return JSON.parse(new TextDecoder().decode(bytes));
}

/** @param {string} stored A name in the storage, which another page has written or removed. */
async function read(stored) {
  const [key, parcel] = [stored.slice(SEALED.length), localStorage.getItem(stored)];
  const [name, newValue] = parcel ? await open(JSON.parse(parcel)) : [key, null];
  if (name !== key || unstored.has(key)) return;
  const oldValue = texts.get(key) ?? null;
  if (newValue) texts.set(key, newValue);
  else texts.delete(key);
  if (oldValue !== newValue) tell({ key, oldValue, newValue });
}

const sealedNames = () => Object.keys(localStorage).filter((it) => it.startsWith(SEALED));

let areRefused = false;

/** How many texts wait for the page of a new link, and whether the node has another token now. */
export const parcels = () => ({ count: sealedNames().length, areRefused });

/** For a page that is locked out. */
export async function leaveParcels() {
  const names = sealedNames();
  if (names.length === 0) return;
  const headers = { "content-type": "application/json" };
  const body = `{"parcels":[${names.map((it) => localStorage.getItem(it))}]}`;
  const answer = await fetch("/parcels", { method: "POST", headers, body }).catch(() => null);
  areRefused = answer?.status === 401;
  if ((await answer?.json().catch(() => null)) === true)
    names.forEach((it) => localStorage.removeItem(it));
  change({});
}

/** @param {(proofs: string[]) => Promise<Parcel[]>} ask Tells the node which are stored, and gives the rest. */
export async function collectParcels(ask) {
  const proofs = [];
  for (const parcel of hasTicket ? await ask([]) : []) {
    const [name] = await open(parcel);
    if (heldText(name) || !store(SEALED + name, JSON.stringify(parcel))) continue;
    proofs.push(parcel.proof);
  }
  if (proofs.length === 0) return;
  await inTurn(readAll);
  await ask(proofs);
}

/** All become known at once, so that they are sent in the order written. */
async function readAll() {
  /** @param {string} stored */
  const entry = async (stored) => open(JSON.parse(String(localStorage.getItem(stored))));
  const all = await Promise.allSettled(sealedNames().map(entry));
  const entries = all.flatMap((it) =>
    it.status === "fulfilled" && !texts.has(it.value[0]) ? [it.value] : [],
  );
  for (const [name, text] of entries) texts.set(name, text);
  for (const [key, newValue] of entries) tell({ key, oldValue: null, newValue });
}

addEventListener("storage", (event) => {
  const { key } = event;
  if (!hasTicket) tell(event);
  else if (key?.startsWith(SEALED)) inTurn(() => read(key));
});
if (hasTicket) inTurn(readAll);
