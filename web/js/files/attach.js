// @ts-check
// The files that wait in a composer. They are only in this page's memory.

import { send } from "../node/outbox.js";
import { change } from "../state.js";
import { t } from "../strings/index.js";
import { html, useRef } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { usePreview } from "./hooks.js";
import { asItIs, shrunk } from "./prepare.js";
import { iconOf, sizeOf, titleOf } from "./words.js";

const MOST_AT_ONCE = 10;

/** @typedef {import("./prepare.js").Outgoing} Outgoing */
/** @typedef {{ file: Outgoing, original?: File }} Waiting `original` is what a photo was shrunk from. */
/** @typedef {{ files: Waiting[], preparing: number, error?: string }} Tray */

/** @type {Map<string, Tray>} */
const trays = new Map();

/** @type {(group: string) => Tray} */
export function trayOf(group) {
  const tray = trays.get(group) ?? { files: [], preparing: 0 };
  trays.set(group, tray);
  return tray;
}

/**
 * Changes a composer's files. Nothing is sent meanwhile, and a failure is shown there.
 * @type {(group: string, work: (files: Waiting[]) => unknown) => Promise<void>}
 */
export async function changeTray(group, work) {
  const tray = Object.assign(trayOf(group), { error: "" });
  tray.preparing++;
  change({});
  try {
    await work(tray.files);
  } catch (error) {
    tray.error = /** @type {Error} */ (error).message;
  }
  tray.preparing--;
  change({});
}

/**
 * Sends what is written, with the first file if there is one. Each other is a message of its own.
 * @type {(group: string, content: object) => void}
 */
export function sendWithFiles(group, content) {
  const [first, ...rest] = trayOf(group).files;
  trays.delete(group);
  send(group, { ...content, file: first?.file }, t.nthFile(1, rest.length + 1));
  rest.forEach(({ file }, n) => send(group, { text: "", file }, t.nthFile(n + 2, rest.length + 1)));
}

/** @type {(group: string, picked: File[]) => void} */
function attach(group, picked) {
  changeTray(group, async (files) => {
    if (files.length + picked.length > MOST_AT_ONCE) throw new Error(t.files.tooMany(MOST_AT_ONCE));
    /** @type {Error[]} */
    const refusals = [];
    for (const original of picked) {
      const photo = await shrunk(original);
      if (photo) files.push({ file: photo, original });
      else
        await asItIs(original).then(
          (file) => files.push({ file }),
          (it) => refusals.push(it),
        );
    }
    if (refusals.length > 0) throw new Error(refusals.map((it) => it.message).join(" "));
  });
}

/**
 * Takes the files that are pasted. A spreadsheet gives a picture of its cells beside their text, and then the text is meant.
 * @type {(group: string, event: ClipboardEvent) => void}
 */
export function attachPasted(group, event) {
  const { files = [], types = [] } = event.clipboardData ?? {};
  if (files.length === 0 || ["text/plain", "text/html"].every((it) => types.includes(it))) return;
  event.preventDefault();
  attach(group, [...files]);
}

/** @param {{ group: string }} props */
export function AttachButton({ group }) {
  const picker = useRef();
  function take() {
    /** @type {File[]} */
    const picked = [...picker.current.files];
    picker.current.value = "";
    attach(group, picked);
  }
  return html`
    <input ref=${picker} type="file" multiple hidden onChange=${take} />
    <${IconButton} icon="clip" label=${t.files.attach} onClick=${() => picker.current.click()} />
  `;
}

/** @param {{ group: string }} props */
export const Attachments = ({ group }) => html`
  <${Problem} error=${trayOf(group).error} />
  ${trayOf(group).files.map((waiting) => html`<${Attachment} group=${group} waiting=${waiting} />`)}
`;

/** @param {{ group: string, waiting: Waiting }} props */
function Attachment({ group, waiting }) {
  const { file, original } = waiting;
  const preview = usePreview(file.preview);
  const remove = () => changeTray(group, (files) => files.splice(files.indexOf(waiting), 1));
  /** @param {File} it */
  const restore = (it) =>
    changeTray(group, async () =>
      Object.assign(waiting, { file: await asItIs(it, file.preview), original: undefined }),
    );
  const note = original ? t.files.shrunk : iconOf(file) === "mic" ? "" : t.files.asItIs;
  return html`
    <div class="attached file-waiting">
      ${preview?.url ? html`<img src=${preview.url} alt="" />` : html`<${Icon} name=${iconOf(file)} />`}
      <span class="lines">
        <b dir="auto">${titleOf(file)}</b>
        <small class="wraps">${[sizeOf(file.size), note].filter(Boolean).join(" · ")}</small>
        ${original && html`<button type="button" class="link" onClick=${() => restore(original)}>${t.files.useOriginal}</button>`}
      </span>
      <${IconButton} icon="close" label=${t.leaveThisOut} onClick=${remove} />
    </div>
  `;
}
