// Nodes that run in a browser, made to look like any other, so that the same tests run against them.
//
// A test opens one node's app several times, in contexts of their own, and expects the node to outlive
// them. So the node runs in a page that the test never sees. A server leads calls of the API there, and
// gives the test's pages the same app with a worker that only passes calls on.

import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { Node, until } from "./mesh.js";

/** Whether this run is of such nodes. */
export const INSIDE = process.env.NODES === "browser";

function passOn() {
  const calls = new Map();
  onmessage = async ({ data: { start, id, isDropped, method, path, type, body } }) => {
    if (start) postMessage({ isOpen: true });
    if (isDropped) calls.get(id)?.abort();
    if (!path) return;
    const { signal } = calls.set(id, new AbortController()).get(id);
    try {
      const headers = type ? { "content-type": type } : {};
      const answer = await fetch(path, { method, headers, body, signal });
      postMessage({ id, status: answer.status, headers: [...answer.headers] });
      for await (const bytes of answer.body ?? []) postMessage({ id, bytes });
      postMessage({ id, isWhole: true });
    } catch {
      postMessage({ id, isWhole: false });
    }
  };
}

/** Opens a page of an origin, without its app. */
export async function blankPage(context, link) {
  const page = await context.newPage();
  await page.goto(`${link}/icon.png`);
  return page;
}

/** All of an origin's private files, by their paths, in base 64. */
export const readFiles = (page) =>
  page.evaluate(async () => {
    const all = {};
    async function read(folder, above) {
      for await (const [name, it] of folder) {
        if (it.kind === "directory") await read(it, `${above}${name}/`);
        else
          all[above + name] = new Uint8Array(await (await it.getFile()).arrayBuffer()).toBase64();
      }
    }
    await read(await navigator.storage.getDirectory(), "");
    return all;
  });

export const writeFiles = (page, files) =>
  until("the files are free", () =>
    page.evaluate(async (files) => {
      for (const [path, bytes] of Object.entries(files)) {
        let [folder, names] = [await navigator.storage.getDirectory(), path.split("/")];
        while (names.length > 1)
          folder = await folder.getDirectoryHandle(names.shift(), { create: true });
        const file = await (
          await folder.getFileHandle(names[0], { create: true })
        )
          .createWritable()
          .catch(() => null);
        if (!file) return false;
        await file.write(Uint8Array.fromBase64(bytes));
        await file.close();
      }
      return true;
    }, files),
  );

class NodeInside extends Node {
  async start() {
    if (this.page) return;
    const page = await blankPage(this.context, this.site);
    await page.evaluate(async () => {
      globalThis.own = await import("/js/own/node.js");
      const policy = globalThis.trustedTypes?.createPolicy("worker", { createScriptURL: String });
      globalThis.own.startOwnNode((path) => policy?.createScriptURL(path) ?? path);
    });
    this.page = page;
  }

  async kill() {
    const { page } = this;
    this.page = null;
    await page?.close();
  }

  async withFiles(work) {
    await this.kill();
    const page = await blankPage(this.context, this.site);
    await work(page);
    await page.close();
  }

  async forward(request, response) {
    const { method, url, headers } = request;
    const body = (await buffer(request)).toString("base64");
    const answer = await this.page.evaluateHandle(
      async ({ url, body, ...more }) => {
        const { signal } = new AbortController();
        return globalThis.own.fetchOwn(url, {
          ...more,
          body: new Blob([Uint8Array.fromBase64(body)]),
          signal,
        });
      },
      { method, url, headers, body },
    );
    response.on("close", () =>
      answer
        .evaluate((it) => it.reader?.cancel())
        .then(() => answer.dispose())
        .catch(() => {}),
    );
    const [status, fields, whole] = await answer.evaluate(async (it) => {
      const isStream = it.headers.get("content-type") === "text/event-stream";
      if (isStream) it.reader = it.body.getReader();
      return [it.status, [...it.headers], isStream ? null : (await it.bytes()).toBase64()];
    });
    response.writeHead(status, Object.fromEntries(fields));
    const next = () => answer.evaluate(async (it) => (await it.reader.read()).value?.toBase64());
    for (let part; whole === null && (part = await next());) response.write(part, "base64");
    response.end(whole, "base64");
  }
}

async function nodeAt(t, context, site, index) {
  const server = createServer(async (request, response) => {
    try {
      if (request.url.startsWith("/v1/")) return await node.forward(request, response);
      const file = await fetch(site + request.url);
      const kept = ["content-type", "content-security-policy"].flatMap((it) => [
        it,
        file.headers.get(it) ?? "",
      ]);
      response.writeHead(file.status, kept);
      if (request.url === "/js/own/worker.js") return response.end(`(${passOn})()`);
      // As in an installed app.
      if (request.url === "/js/own/node.js")
        response.write("navigator.storage.persisted = async () => true;");
      response.end(await buffer(file.body));
    } catch {
      response.destroy();
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => (server.close(), server.closeAllConnections()));
  const node = new NodeInside(
    { url: `http://127.0.0.1:${server.address().port}`, token: "none" },
    index,
  );
  await Object.assign(node, { context, site }).start();
  return Object.assign(node, { id: (await node.api("GET", "/me")).id });
}

/** Fills the places that a mesh has for browsers, and takes over its controls of nodes. */
export async function fill(t, mesh, browser) {
  const context = await browser.newContext();
  mesh.nodes = await Promise.all(
    mesh.browsers.map((site, index) => nodeAt(t, context, site, index)),
  );
  mesh.kill = (node) => node.kill();
  mesh.restart = (node) => node.start();
  mesh.restore = (node) => node.withFiles((page) => writeFiles(page, node.backup));
  mesh.backUp = async (node) => {
    const wasRunning = node.page;
    await node.withFiles(async (page) => (node.backup = await readFiles(page)));
    if (!wasRunning) return;
    // A browser can't tell files that were put back. Only members can, who have met a later run.
    await node.start();
    await until("it has met the members", async () =>
      (await node.api("GET", "/groups")).every((it) => !it.waiting),
    );
  };
}
