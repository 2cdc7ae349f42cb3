import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:net";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { connect as connectTls } from "node:tls";
import decodeQR from "qr/decode.js";
import { until } from "./harness/mesh.js";
import { ANY_PORT, offerPairing, phone, wifi } from "./harness/pocket.js";
import { beside, testInEachBrowser } from "./harness/scene.js";

/** The status of a call that the page makes with a token. */
const statusOf = ({ page }, token, method, path) =>
  page.evaluate(
    async ([token, method, path]) =>
      (await fetch(path, { method, headers: { authorization: `Bearer ${token}` } })).status,
    [token, method, path],
  );

testInEachBrowser("a phone is paired over TLS, chats, and is locked out at once", async (t) => {
  const { nodes } = await beside(t, 2);
  const [pocket, base] = nodes;
  const group = await base.found("North sector", [pocket]);
  const offer = await offerPairing(pocket, "Ana", ...ANY_PORT);
  const air = await wifi(t, offer.link);
  const open = await phone(t, offer.certificate);

  const ana = await open(air.link);
  await ana.press("Pair this phone", "Close");
  await ana.openGroup("North sector");
  assert.equal((await offer.paired()).name, "Ana");
  assert.match(pocket.cli("phones"), /^\w{8} {2}Ana\n/);
  await ana.say("The levee holds");
  await ana.reads("The levee holds", "Reached Boat 2");
  await base.say(group, "Stay on the levee");
  await ana.reads("Stay on the levee");

  const token = await ana.page.evaluate(() => localStorage.getItem("token"));
  assert.ok(air.heard().length > 100_000);
  for (const secret of [token, offer.link.split("=")[1], "levee", "North sector"])
    assert.ok(!air.heard().includes(secret), secret);
  await assert.rejects(fetch(air.link.replace("https", "http")));

  // Each token is good at its own door, and a phone can't bring in another.
  assert.equal(await statusOf(ana, token, "GET", "/v1/me"), 200);
  for (const [method, path] of [
    ["POST", "/v1/phones"],
    ["GET", "/v1/phones"],
    ["PUT", "/v1/phone-listener"],
    ["DELETE", "/v1/phones/Ana"],
  ])
    assert.equal(await statusOf(ana, token, method, path), 403, `${method} ${path}`);
  assert.equal(await statusOf(ana, pocket.token, "GET", "/v1/me"), 401);
  const headers = { authorization: `Bearer ${token}` };
  assert.equal((await fetch(`${pocket.url}/v1/me`, { headers })).status, 401);

  // With a second phone paired, the node goes on listening after the first is unpaired.
  const second = await offerPairing(pocket, "Ben");
  assert.deepEqual(second.certificate, offer.certificate);
  const ben = await open(second.link);
  await ben.press("Pair this phone", "Close");
  await ben.openGroup("North sector");

  await ana.page.evaluate(async (headers) => {
    const stream = await fetch("/v1/events/stream", { headers });
    const ended = () => (globalThis.streamHasEnded = true);
    stream.body.pipeTo(new WritableStream()).then(ended, ended);
  }, headers);
  pocket.cli("unpair", "Ana");
  await until("her stream has ended", () => ana.page.evaluate("globalThis.streamHasEnded"));
  await ana.sees("This phone is not paired");
  await base.say(group, "Only for Ben");
  await ben.reads("Only for Ben");

  const again = await open(air.link);
  await again.press("Pair this phone");
  await again.sees("This code has been used");
});

testInEachBrowser("a phone's trust in one node is none in another at that address", async (t) => {
  const { nodes } = await beside(t, 2);
  const [own, other] = await Promise.all(nodes.map((it) => offerPairing(it, "Ana", ...ANY_PORT)));
  const open = await phone(t, own.certificate);
  await (await open(own.link)).sees("Pair this phone");
  await assert.rejects(open(other.link), /ERR_CERT_AUTHORITY_INVALID|UNKNOWN_ISSUER/);
});

/** What a camera reads from rows of half blocks that are drawn black on white. */
function scan(rows) {
  const PX = 6;
  const [width, height] = [rows[0].length * PX, rows.length * 2 * PX];
  const data = new Uint8Array(width * height * 4).map((_, byte) => {
    const [x, y] = [(byte >> 2) % width, (byte >> 2) / width].map((px) => Math.floor(px / PX));
    return byte % 4 < 3 && ["█▀", "█▄"][y % 2].includes(rows[y >> 1][x]) ? 0 : 255;
  });
  return decodeQR({ width, height, data });
}

test("the codes on the terminal hold the links below them, and only the second a secret", async (t) => {
  const [pocket] = (await beside(t, 1)).nodes;
  const links = [];
  let rows = [];
  for await (const line of createInterface(pocket.spawn("pair", ...ANY_PORT).stdout)) {
    const row = /^\x1b\[30;107m(.*)\x1b\[0m$/.exec(line)?.[1];
    if (row) rows.push(row);
    if (!line.startsWith("http")) continue;
    assert.equal(scan(rows), line);
    rows = [];
    if (links.push(line) === 2) break;
  }
  assert.match(links.join(" "), /^http:\/\/[\d.:]+\/ https:\/\/[\d.:]+\/#pair=[\w-]{32}$/);
});

test("a stranger who opens connections and says nothing keeps no phone out", async (t) => {
  const [pocket] = (await beside(t, 1)).nodes;
  const offer = await offerPairing(pocket, "Ana", ...ANY_PORT);
  const { hostname: host, port } = new URL(offer.link);
  const open = await phone(t, offer.certificate);
  for (let count = 0; count < 300; count++) {
    const socket = connect({ host, port, localAddress: "127.0.0.2" }).on("error", () => {});
    t.after(() => socket.destroy());
    await once(socket, "connect");
  }
  const ana = await open(offer.link);
  await ana.press("Pair this phone");
  await ana.sees("No groups yet");
});

test("nor does one with addresses enough to take every connection", async (t) => {
  const [pocket] = (await beside(t, 1)).nodes;
  const offer = await offerPairing(pocket, "Ana", ...ANY_PORT);
  const { hostname: host, port } = new URL(offer.link);
  const open = await phone(t, offer.certificate);
  // It asks for something that needs no token often enough that no time limit is reached.
  const ask = (socket) => socket.write("GET /icon.svg HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n");
  for (let count = 0; count < 256; count++) {
    const localAddress = `127.0.0.${2 + (count % 8)}`;
    const socket = connectTls({ host, port, localAddress, rejectUnauthorized: false });
    const asking = setInterval(ask, 5000, socket.on("error", () => {}).resume());
    t.after(() => (clearInterval(asking), socket.destroy()));
    await once(socket, "secureConnect");
  }
  const ana = await open(offer.link);
  await ana.press("Pair this phone");
  await ana.sees("No groups yet");
});
