// A pocket node, its Wi-Fi, and a phone that goes through the trust step as a person would.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { chromium, firefox } from "playwright-core";
import { PHONE, Responder, tellScreens } from "./responder.js";

export const ANY_PORT = ["--address", "127.0.0.1:0"];

/** Runs `tidewater pair`, and fetches the certificate that it offers. */
export async function offerPairing(node, name, ...flags) {
  const command = node.spawn("pair", name, "--json", ...flags);
  const lines = createInterface(command.stdout)[Symbol.asyncIterator]();
  const next = async () => JSON.parse((await lines.next()).value);
  const [trust, { link }] = [await next(), await next()];
  const certificate = Buffer.from(await (await fetch(`${trust.link}tidewater.crt`)).arrayBuffer());
  assert.equal(new X509Certificate(certificate).fingerprint256, trust.fingerprint);
  return { trustLink: trust.link, certificate, link, paired: next };
}

/** What lies between phone and node. It records every byte, and can fall silent as a radio does. */
export async function wifi(t, link) {
  const { hostname, port } = new URL(link);
  const [sockets, heard] = [new Set(), []];
  let inRange = true;
  const server = createServer((phone) => {
    sockets.add(phone.on("error", () => {}));
    if (!inRange) return;
    const node = connect(port, hostname).on("error", () => {});
    sockets.add(node);
    for (const [from, to] of [
      [phone, node],
      [node, phone],
    ]) {
      from.on(
        "data",
        (bytes) => sockets.has(from) && inRange && heard.push(bytes) && to.write(bytes),
      );
      from.on("close", () => inRange && to.end());
    }
  }).listen(0, hostname);
  await once(server, "listening");
  const hangUp = () => sockets.forEach((socket) => sockets.delete(socket) && socket.destroy());
  t.after(() => (server.close(), hangUp()));
  return {
    link: link.replace(`:${port}/`, `:${server.address().port}/`),
    heard: () => Buffer.concat(heard),
    leave: () => (inRange = false),
    comeBack: () => (hangUp(), (inRange = true)),
  };
}

export const LAUNCH = {
  Chromium: (home, options) =>
    chromium.launchPersistentContext(home, {
      executablePath: process.env.CHROMIUM,
      ...options,
      env: { ...process.env, HOME: home },
    }),
  Firefox: (home, options) =>
    firefox.launchPersistentContext(join(home, ".pki/nssdb"), {
      executablePath: process.env.FIREFOX,
      ...options,
      channel: "moz-firefox",
    }),
};

/** Has the browser that lives in `home` trust this authority, in place of any earlier one. */
export function trust(home, certificate) {
  const store = join(home, ".pki/nssdb");
  const isNew = mkdirSync(store, { recursive: true });
  const certutil = (input, ...args) =>
    execFileSync("certutil", ["-d", `sql:${store}`, ...args], { input });
  certutil("", ...(isNew ? ["-N", "--empty-password"] : ["-D", "-n", "Tidewater"]));
  certutil(certificate, "-A", "-n", "Tidewater", "-t", "C,,");
}

/** A browser that has been given this one certificate, and told to overlook nothing. */
export async function phoneContext(t, certificate, options) {
  const home = mkdtempSync(join(tmpdir(), "tidewater-phone-"));
  if (certificate) trust(home, certificate);
  const settings = { viewport: PHONE, locale: "en-GB", ...options };
  const context = await LAUNCH[t.browser ?? "Chromium"](home, settings);
  const faults = [];
  t.after(async () => {
    if (!t.passed) await tellScreens(t, [context]);
    await context.close();
    rmSync(home, { recursive: true, maxRetries: 5 });
    assert.deepEqual(faults, []);
  });
  return { context, faults };
}

/** The way to open a link in such a browser. */
export async function phone(t, certificate, options) {
  const { context, faults } = await phoneContext(t, certificate, options);
  return (link) => Responder.openIn(context, link, faults, true);
}
