// Once the node has stopped, any user of this machine can take its port. So the page never sends
// its token there. It has the node prove that it has the token too, and then sends a pass that is
// good only until that node stops.

/** A framed app leaves nothing behind in the browser. */
const store = top === self ? localStorage : null;

/** Where the node listened when its link was opened. Through a tunnel, that is not the page's port. */
let port = store?.getItem("port");

export function forgetPort() {
  port = null;
  store?.removeItem("port");
}

/** Null if whoever answers does not have this token. It throws if nobody answers as a node does. */
export async function passFor(token, signal) {
  const challenge = crypto.randomUUID();
  const response = await fetch(`/proof?challenge=${challenge}`, { signal });
  const answer = await response.json();
  if (!response.ok || !/^\w+$/.test(answer.run ?? "")) throw new Error("this is no node");
  const expected = port ?? answer.port;
  if (
    !token ||
    answer.proof !== (await sign(token, `proof ${answer.run} ${expected} ${challenge}`))
  )
    return null;
  port = expected;
  store?.setItem("port", port);
  return sign(token, `pass ${answer.run}`);
}

async function sign(token, text) {
  const bytes = (string) => new TextEncoder().encode(string);
  const kind = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", bytes(token), kind, false, ["sign"]);
  const mac = new Uint8Array(await crypto.subtle.sign(kind, key, bytes(text)));
  return Array.from(mac, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
