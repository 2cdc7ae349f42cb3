// Real nodes behind the drill's relay, steered through the demo's own controls.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

/** Long enough for a machine that is starved. No test asserts how fast anything is. */
export const PATIENCE_MS = 180_000;

/** For what would also come about by itself, at a poll a minute later. */
export const BEFORE_A_POLL_MS = 45_000;

/** For what the node itself puts off, by half a minute at a time. */
export const LONG_PATIENCE_MS = 420_000;

/** Resolves to the first truthy result of `check`. */
export async function until(what, check, patienceMs = PATIENCE_MS) {
  for (const end = Date.now() + patienceMs; Date.now() < end; await sleep(50)) {
    const result = await check();
    if (result) return result;
  }
  throw new Error(`gave up waiting until ${what}`);
}

async function call(url, token, method, body) {
  const headers = { authorization: `Bearer ${token}` };
  if (body) headers["content-type"] = "application/json";
  for (;;) {
    const response = await fetch(url, { method, headers, body: body && JSON.stringify(body) });
    const text = await response.text();
    if (response.ok) return text && JSON.parse(text);
    if (response.status !== 429) throw new Error(`${method} ${url}: ${text}`);
    await sleep(20);
  }
}

export class Mesh {
  /** Runs `tidewater-drill demo` with these arguments. */
  static async start(...args) {
    const mesh = new Mesh();
    mesh.drill = spawn(`${process.env.TIDEWATER_BIN}/tidewater-drill`, ["demo", ...args], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    mesh.exited = once(mesh.drill, "exit");
    for await (const line of createInterface(mesh.drill.stdout)) {
      if ((mesh.link = /http:\S+/.exec(line)?.[0])) break;
    }
    if (!mesh.link) throw new Error("the drill ended without printing a link");
    const { nodes, browsers } = await mesh.control("GET", "mesh");
    Object.assign(mesh, { browsers, nodes: nodes.map((node, index) => new Node(node, index)) });
    return mesh;
  }

  control(method, path, body) {
    const { origin, hash } = new URL(this.link);
    return call(`${origin}/control/${path}`, hash.replace("#token=", ""), method, body);
  }

  /** Cuts these nodes off from all the others. */
  split = (...nodes) => this.control("POST", "cut-off", nodes.map(({ index }) => index).join());
  heal = () => this.control("POST", "heal");
  kill = (node) => this.control("POST", `nodes/${node.index}/kill`);
  restart = (node) => this.control("POST", `nodes/${node.index}/start`);
  backUp = (node) => this.control("POST", `nodes/${node.index}/backup`);
  restore = (node) => this.control("POST", `nodes/${node.index}/restore`);

  /** Takes the token that a node has now, if it runs. One that is restored has a new one. */
  async relink(node) {
    const now = (await this.control("GET", "mesh")).nodes.find(({ id }) => id === node.id);
    if (now) Object.assign(node, { token: now.token, link: `${node.url}/#token=${now.token}` });
  }

  async stop() {
    this.drill.kill("SIGINT");
    await this.exited;
  }
}

/** One node's API, for setting a scene and for the people who need no browser. */
export class Node {
  constructor({ id, url, token }, index) {
    Object.assign(this, { id, url, token, index, link: `${url}/#token=${token}` });
  }

  api = (method, path, body) => call(`${this.url}/v1${path}`, this.token, method, body);
  card = async () => (await this.api("GET", "/me")).card;
  say = (group, text, more) => this.api("POST", `/groups/${group}/messages`, { text, ...more });

  /** Founds a group, and waits until all of `others` are in it and have accepted it. */
  async found(name, others) {
    const id = await this.invite(name, others);
    for (const node of others) await node.api("POST", `/groups/${id}/accept`);
    return id;
  }

  /** The same, but it stays a request to those who don't know this node. */
  async invite(name, others) {
    const { id } = await this.api("POST", "/groups", { name });
    const cards = await Promise.all(others.map((node) => node.card()));
    await this.api("POST", `/groups/${id}/members`, { cards });
    for (const node of others) await node.joined(id);
    return id;
  }

  joined(group) {
    const isIn = ({ id, standing }) => id === group && standing === "member";
    return until("a node has joined", async () => (await this.api("GET", "/groups")).some(isIn));
  }
}
