// What the app asks of the device around it: to be kept, to notify, and to stay awake.

import { serviceWorker } from "./node/gate.js";
import { hasTicket } from "./node/pass.js";
import { change, go } from "./state.js";
import { trust } from "./workers.js";
import { store } from "./storage.js";

/** A framed app, as in the demo, leaves nothing behind in the browser. */
const workers = top === self && !hasTicket ? navigator.serviceWorker : undefined;

export function startWorker() {
  if (!workers) return;
  // Where that is refused, as in some private windows, the app works but is not kept.
  workers.register(trust(serviceWorker)).catch(() => {});
  workers.onmessage = ({ data: { group } }) => go({ group });
  // The node has been upgraded. Drafts and unsent messages outlive the page.
  if (workers.controller) workers.oncontrollerchange = () => location.reload();
}

/** Browsers look for a new worker only when a page loads, and this one may stay open for weeks. */
export const lookForUpgrade = () => workers?.ready.then((it) => it.update()).catch(() => {});

/** Only a service worker may do this on a phone: `new Notification()` throws there. */
export async function notify(title, body, group) {
  if (globalThis.Notification?.permission !== "granted") return;
  const options = { body, tag: group, icon: "icon.png", renotify: true, requireInteraction: true };
  if (workers) await (await workers.ready).showNotification(title, options);
  else if (hasTicket)
    new Notification(title, options).onclick = () => {
      focus();
      go({ group });
    };
}

export const canStayAwake = "wakeLock" in navigator;

let wakeLock = null;

/** With no internet nothing can wake a sleeping page, so the only sure alarm is a lit screen. */
export function stayAwake(isWanted) {
  store("stay-awake", isWanted);
  return renewWakeLock();
}

/** The browser takes the lock away whenever the page is out of sight, or the battery is low. */
export async function renewWakeLock() {
  await wakeLock?.release();
  const isWanted = canStayAwake && localStorage.getItem("stay-awake") === "true";
  wakeLock = isWanted ? await navigator.wakeLock.request().catch(() => null) : null;
  const show = () => change({ staysAwake: wakeLock?.released === false });
  wakeLock?.addEventListener("release", show);
  show();
}
