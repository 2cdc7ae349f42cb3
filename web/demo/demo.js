// The demo's page: two responders' real apps, and between them the mesh as only the drill sees it.

import { classes, html, render, useEffect, useState } from "../js/ui.js";

import { EpochTree, byRank } from "../js/widgets/epoch-tree.js";

const POLL_MS = 300;
const MOST_EPOCHS = 12;
/** For the keys in use, best first. */
const KEY_HUES = ["hue-4", "hue-1", "hue-6", "hue-2"];
const SIDES = ["West", "East"];
const token = new URLSearchParams(location.hash.slice(1)).get("token");

async function control(method, path) {
  const headers = { authorization: `Bearer ${token}` };
  const response = await fetch(`/control/${path}`, { method, headers });
  const text = await response.text();
  if (!response.ok) throw new Error(text);
  return text && JSON.parse(text);
}

function Demo() {
  const [mesh, setMesh] = useState(null);
  const [stopped, setStopped] = useState(false);
  useEffect(function poll() {
    control("GET", "mesh")
      .then((latest) => {
        setMesh(latest);
        setTimeout(poll, POLL_MS);
      })
      .catch(() => setStopped(true));
  }, []);
  if (stopped)
    return html`<p class="problem">
      The demo has stopped. Start it again, and open the link that it prints.
    </p>`;
  if (!mesh) return null;

  const sides = SIDES.map((_, side) => mesh.nodes.filter((node) => node.side === side));
  const phone = ([node], side) => html`
    <section class="phone" aria-label="${SIDES[side]} side">
      <h2>${node.name} <small>on the ${SIDES[side].toLowerCase()} side</small></h2>
      <iframe
        title="${node.name}'s app"
        allow="clipboard-write; geolocation"
        src="${node.url}/#token=${node.token}&group=${mesh.group}"
      />
    </section>
  `;
  return html`
    <main>
      ${phone(sides[0], 0)}
      <div class="middle">
        <${Steps} mesh=${mesh} />
        <${Mesh} mesh=${mesh} sides=${sides} />
      </div>
      ${phone(sides[1], 1)}
    </main>
  `;
}

/** The epochs that members are in now, best first. */
function heads({ nodes }) {
  const epochs = nodes.filter((node) => node.epoch).map(({ epoch }) => [epoch.hash, epoch]);
  return [...new Map(epochs).values()].sort(byRank);
}

function Steps({ mesh }) {
  const [error, setError] = useState(null);
  const forked = heads(mesh).length > 1;
  const next = mesh.split ? (forked ? "heal" : "change") : "split";
  const act = (path) =>
    control("POST", path).then(
      () => setError(null),
      (failure) => setError(failure.message),
    );
  const step = (path, label, enabled, text) => html`
    <li>
      <button
        class=${classes({ primary: path === next })}
        disabled=${!enabled}
        onClick=${() => act(path)}
      >
        ${label}
      </button>
      <span class="hint">${text}</span>
    </li>
  `;
  return html`
    <header>
      <h1>Tidewater</h1>
      <p class="hint">
        ${mesh.nodes.length} real nodes and no server. You are two of them: say something on each
        side.
      </p>
    </header>
    <ol class="steps">
      ${step("split", "1. Split the mesh", !mesh.split, "Each side can still talk, but not to the other.")}
      ${step("change", "2. Change members", mesh.split, "On both sides. You can also do it in the apps.")}
      ${step("heal", "3. Heal the mesh", mesh.split, "One branch wins, with all the changes.")}
      ${step("carry", "Or carry the mail", mesh.split, "The same with no link: a file goes there and back.")}
    </ol>
    <p class="hint">
      Under either app's "Help and tools", "Health of the mesh" shows who is cut off, and "Log of
      the shift" prints it all.
    </p>
    ${mesh.browsers.map((link) => html`<p class="hint"><a href=${link} target="_blank">Join with only a browser</a>, as a phone does: its keys and its node are in that tab.</p>`)}
    ${error && html`<p class="problem" role="alert">${error}</p>`}
  `;
}

function Mesh({ mesh, sides }) {
  const inUse = heads(mesh);
  const members = mesh.nodes.filter((node) => node.epoch);
  const holders = (epoch) => members.filter((node) => node.epoch.hash === epoch.id.hash).length;
  const byHash = new Map(mesh.epochs.map((epoch) => [epoch.id.hash, epoch]));
  const live = new Set();
  for (const head of inUse) {
    for (let epoch = byHash.get(head.hash); epoch; epoch = byHash.get(epoch.parent))
      live.add(epoch.id.hash);
  }

  const colour = ({ epoch }) =>
    KEY_HUES[inUse.findIndex(({ hash }) => hash === epoch.hash) % KEY_HUES.length];
  const chip = (node) => html`
    <li class=${node.epoch ? colour(node) : "outside"}>
      ${node.name} <small>${node.epoch ? node.epoch.hash.slice(0, 4) : "out"}</small>
    </li>
  `;
  const tag = (epoch) => (holders(epoch) > 0 ? `${holders(epoch)} here` : epoch.isHead && "Lost");
  return html`
    <div class=${classes({ mesh: true, split: mesh.split })}>
      ${sides.map(
        (nodes, side) =>
          html`<ul aria-label=${SIDES[side]}>
            ${nodes.map(chip)}
          </ul>`,
      )}
    </div>
    <h2 role="status">
      ${inUse.length === 1 ? `All ${members.length} members share one key` : `${inUse.length} keys are in use`}
    </h2>
    <div class="scroll" tabindex="0">
      <${EpochTree}
        epochs=${mesh.epochs}
        most=${MOST_EPOCHS}
        nameOf=${(id) => mesh.nodes.find((node) => node.id === id)?.name}
        live=${(epoch) => live.has(epoch.id.hash)}
        tag=${tag}
      />
    </div>
  `;
}

render(html`<${Demo} />`, document.body);
