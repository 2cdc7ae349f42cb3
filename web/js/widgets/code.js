// A line of text that another device needs: as a QR code to photograph, and as a link to paste.

import { saveFile } from "../node/commands.js";
import { t } from "../strings/index.js";
import { html, useLayoutEffect, useRef, useState } from "../ui.js";
import { Problem } from "./dialog.js";
import { Icon } from "./icon.js";
import { Scanner, readCode } from "./scanner.js";

/** The white margin that a reader needs around a code, in modules. */
const QUIET_ZONE = 4;
const MODULE_PX = 8;

/** `code` is the node's `{ card, modules }`, once it has come. */
export function Code({ code, asCode, asLink, note, fileName }) {
  const canvas = useRef();
  const link = useRef();
  const [copied, setCopied] = useState(false);
  useLayoutEffect(() => code && draw(canvas.current, code.modules), [code]);

  function copy() {
    // Where the browser keeps the clipboard from the page, the link is at least selected.
    link.current.select();
    navigator.clipboard?.writeText(code.card).then(
      () => setCopied(true),
      () => {},
    );
  }
  const save = () => canvas.current.toBlob((blob) => saveFile(blob, `${fileName}.png`));
  return html`
    <canvas class="code" ref=${canvas} width="1" height="1" role="img" aria-label=${asCode} />
    <p class="hint">${note}</p>
    <input ref=${link} class="card-link" readonly aria-label=${asLink} value=${code?.card} />
    <div class="buttons even">
      <button type="button" disabled=${!code} onClick=${copy} aria-live="polite">
        <${Icon} name=${copied ? "check" : "copy"} />${copied ? t.copied : t.copyLink}
      </button>
      <button type="button" disabled=${!code} onClick=${save}>
        <${Icon} name="download" />${t.saveCode}
      </button>
    </div>
  `;
}

function draw(canvas, modules) {
  canvas.width = canvas.height = (modules.length + 2 * QUIET_ZONE) * MODULE_PX;
  const pen = canvas.getContext("2d");
  pen.fillStyle = "white";
  pen.fillRect(0, 0, canvas.width, canvas.height);
  pen.fillStyle = "black";
  pen.scale(MODULE_PX, MODULE_PX);
  pen.translate(QUIET_ZONE, QUIET_ZONE);
  modules.forEach((row, y) =>
    [...row].forEach((dark, x) => dark === "1" && pen.fillRect(x, y, 1, 1)),
  );
}

/** The other end: one such line, pasted, scanned, or read from a picture. */
export function CodeField({ label, placeholder, value, onChange }) {
  const picker = useRef();
  const [error, setError] = useState(null);
  async function takePicture({ target }) {
    const text = target.files[0] && (await readCode(target.files[0]));
    target.value = "";
    setError(text ? null : t.noCode);
    if (text) onChange(text);
  }
  return html`
    <label class="field">
      ${label}
      <textarea
        class="card-link"
        rows="2"
        placeholder=${placeholder}
        value=${value}
        required
        onInput=${({ target }) => onChange(target.value)}
      />
    </label>
    <${Scanner} onCode=${onChange} />
    <button type="button" onClick=${() => picker.current.click()}>
      <${Icon} name="picture" />${t.usePicture}
    </button>
    <input ref=${picker} type="file" accept="image/*" hidden onChange=${takePicture} />
    <${Problem} error=${error} />
  `;
}
