import assert from "node:assert/strict";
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
  assert.equal(await statusOf(ana, token, "POST", "/v1/phones"), 403);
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
