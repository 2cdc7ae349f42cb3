// Once the node has stopped, any user of this machine can take its port. So the page never sends
// its token there. It has the node prove that it has the token too, and then sends a pass that is
// good only until that node stops.

/**
 * Whether the page came by a link that is good for one run of the node, as at any port that others
 * can bind. Whoever takes the port can run scripts at this address, in other tabs. So this page stores no
 * token and no open text, has no service worker, and loads no script after its start.
 */
export const hasTicket = location.hostname.endsWith(".localhost");

/** Such a worker is someone else's, and sees all that the page sends. */
export const isOverheard = () => hasTicket && Boolean(navigator.serviceWorker?.controller);

/** A framed app leaves nothing behind in the browser. */
const store = top === self ? localStorage : null;

/** Where the node listened when its link was opened. Through a tunnel, that is not the page's port. */
let port = store?.getItem("port");

export function forgetPort() {
  port = null;
  store?.removeItem("port");
}

/**
 * `{ pass, isByTicket }`, or null if whoever answers does not have this token. It throws if nobody
 * answers as a node does.
 */
export async function passFor(token, signal) {
  const challenge = crypto.randomUUID();
  const response = await fetch(`/proof?challenge=${challenge}`, { signal });
  const answer = await response.json();
  if (!response.ok || !/^\w+$/.test(answer.run ?? "")) throw new Error("this is no node");
  const expected = port ?? answer.port;
  const proof = token && (await sign(token, `proof ${answer.run} ${expected} ${challenge}`));
  if (!proof || ![answer.proof, answer.ticket_proof].includes(proof) || isOverheard()) return null;
  port = expected;
  store?.setItem("port", port);
  return { pass: await sign(token, `pass ${answer.run}`), isByTicket: proof !== answer.proof };
}

export async function sign(token, text) {
  const bytes = (string) => new TextEncoder().encode(string);
  const kind = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", bytes(token), kind, false, ["sign"]);
  const mac = new Uint8Array(await crypto.subtle.sign(kind, key, bytes(text)));
  return Array.from(mac, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
