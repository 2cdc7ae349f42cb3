// A phone with its own node, on a profile on the disk, at a real desk that has no TLS.

import assert from "node:assert/strict";
import { phoneContext } from "./pocket.js";
import { Node, until } from "./mesh.js";
import { Responder } from "./responder.js";
import { beside } from "./scene.js";

/** Ana has only a phone. She is in "River" with the box and one other. */
export async function camp(t) {
  const { nodes, absent } = await beside(t, 2);
  const [box, boat] = nodes;
  const openDesk = (address) => box.api("PUT", "/desk", { address, plain: true });
  const { link } = (await openDesk("127.0.0.1:0")).desk;
  const { context, faults } = await phoneContext(t);
  const openTab = async () => (scene.ana = await Responder.openIn(context, link, faults, true));
  const phone = Object.assign(new Node({}), {
    api: (...call) =>
      scene.ana.page.evaluate(async (call) => {
        const { request, sleep } = await import("/js/node/api.js");
        const { state } = await import("/js/state.js");
        // After a reload, the page before may still hold the lock. A person too waits for the first screen.
        for (let tries = 0; !state.me && tries < 900; tries++) await sleep(50);
        const ask = () =>
          request(...call).catch((error) =>
            error.status === 429 ? sleep(20).then(ask) : Promise.reject(error),
          );
        const text = await (await ask()).text();
        return text && JSON.parse(text);
      }, call),
  });
  const scene = { box, boat, phone, context, link, openTab, absent };
  scene.leave = () => box.api("DELETE", "/gate");
  scene.comeBack = () => openDesk(new URL(link).host);
  /** Sends a signal to the processes of this browser's tabs. */
  scene.signalTabs = async (signal) => {
    const session = await context.browser().newBrowserCDPSession();
    const { processInfo } = await session.send("SystemInfo.getProcessInfo");
    for (const { id } of processInfo.filter((it) => it.type === "renderer"))
      try {
        process.kill(id, signal);
      } catch (error) {
        // It lists spare ones too, which may end at any time.
        if (error.code !== "ESRCH") throw error;
      }
  };

  const { page } = await openTab();
  phone.id = (await phone.api("PUT", "/me", { name: "Ana" })).id;
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await until("it has a port", async () => (await phone.api("GET", "/me/address")).addresses[0]);
  scene.group = await box.found("River", [boat, phone]);
  await scene.ana.openGroup("River");
  return scene;
}

/** The texts that a node has shown or accepted, in the order of its log. */
export async function textsAt(node) {
  const events = await node.api("GET", "/events");
  assert.ok(events.length < 1000, "there is a second page");
  return events.flatMap(({ what }) => (what.shown ?? what.accepted)?.content.text ?? []);
}
