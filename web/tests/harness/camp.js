// A real desk and real gates, with TLS, and phones that have nothing but a browser.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { LAUNCH, trust } from "./pocket.js";
import { PHONE, Responder } from "./responder.js";

const ANY_PORT = { address: "127.0.0.1:0" };
/** Where the phones are told that every name is. In the field, multicast DNS says that. */
const WIFI = "127.0.0.2";

/** Opens the desk. `walkTo(node)` then has the phones on that node's Wi-Fi, and `box(node)` makes one a gate. */
export async function team(t, desk) {
  const portOf = async (node) => (await node.api("GET", "/gate")).gate.address.split(":")[1];
  await desk.api("PUT", "/desk", ANY_PORT);
  let port = await portOf(desk);
  const sockets = [];
  let calls = 0;
  const wifi = createServer((phone) => {
    // A gate takes only a few phones from one address.
    const box = connect({
      port,
      host: "127.0.0.1",
      localAddress: `127.0.1.${1 + (calls++ % 250)}`,
    });
    sockets.push(phone, box);
    phone.on("error", () => box.destroy()).pipe(box);
    box.on("error", () => phone.destroy()).pipe(phone);
  }).listen(port, WIFI);
  await once(wifi, "listening");
  const hangUp = () => sockets.splice(0).forEach((socket) => socket.destroy());
  t.after(() => (wifi.close(), hangUp()));
  return {
    box: async (node) =>
      node.api("PUT", "/gate", { ...(await desk.api("GET", "/gate/key")), ...ANY_PORT }),
    walkTo: async (node) => ((port = await portOf(node)), hangUp()),
    certificate: async () =>
      Buffer.from((await desk.api("GET", "/gate")).desk.certificate, "base64"),
  };
}

/** A browser with lasting storage. It sleeps as a locked phone does: all of its processes stand still. */
export class Phone {
  constructor(t, certificate) {
    const home = mkdtempSync(join(tmpdir(), "tidewater-phone-"));
    Object.assign(this, { home, browser: t.browser ?? "Chromium", faults: [] });
    this.trust(certificate);
    const program = process.env[this.browser.toUpperCase()];
    const script = `#!/bin/sh\necho $$ > '${home}/pid'\nexec '${program}' "$@"\n`;
    writeFileSync(join(home, "browser"), script, { mode: 0o700 });
    // One hook for all, since none runs after one that has failed.
    if (!t.phones) t.after(() => Promise.all(t.phones.map((phone) => phone.discard())));
    (t.phones ??= []).push(this);
  }

  async discard() {
    if (this.context) await this.switchOff();
    rmSync(this.home, { recursive: true, maxRetries: 5 });
    assert.deepEqual(this.faults, []);
  }

  trust = (certificate) => trust(this.home, certificate);
  signal = (name) => process.kill(-Number(readFileSync(join(this.home, "pid"))), name);
  sleep = () => this.signal("SIGSTOP");
  wake = () => this.signal("SIGCONT");

  async switchOn(link) {
    this.context = await LAUNCH[this.browser](this.home, {
      executablePath: join(this.home, "browser"),
      viewport: PHONE,
      locale: "en-GB",
      ...(this.browser === "Firefox"
        ? { firefoxUserPrefs: { "network.dns.forceResolve": WIFI, "network.proxy.type": 0 } }
        : {
            args: [
              "--no-proxy-server",
              `--host-resolver-rules=MAP *.local ${WIFI},MAP * ~NOTFOUND`,
            ],
          }),
    });
    return (this.app = await Responder.openIn(this.context, link, this.faults, true));
  }

  async switchOff() {
    this.wake();
    await this.context.close();
    this.context = null;
  }
}
