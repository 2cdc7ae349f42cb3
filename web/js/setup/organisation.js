// @ts-check
// The last two steps: making the organisation, and getting its files off the box.

import { saveFile } from "../node/commands.js";
import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { FileButton } from "../widgets/file-button.js";
import { Icon } from "../widgets/icon.js";
import { isolated } from "../words/text.js";
import { call, openApp, useWork } from "./box.js";
import { Choice, Field, Step, Tick, withFields } from "./parts.js";

/** @typedef {import("./box.js").Download} Download */

/**
 * @param {{ camps: string[], spreadsheet: import("./box.js").Spreadsheet, onBack: () => void,
 *   onMade: (files: Download[]) => void }} props
 */
export function Organisation({ camps, spreadsheet, onBack, onMade }) {
  const { run, busy, failure } = useWork();
  const [here, setHere] = useState(camps[0]);
  const [unserved, setUnserved] = useState([]);
  const others = camps.filter((it) => it !== here);
  const make = withFields(({ name, passphrase, again }) =>
    run(async () => {
      if (passphrase !== again) throw new Error(t.setup.differ);
      const served = [here, ...others.filter((it) => !unserved.includes(it))];
      const boxes = served.map((camp) => ({ camp, name: t.setup.boxOf(camp) }));
      onMade(await call("/organisation", { spreadsheet, name, passphrase, boxes }));
    }),
  );
  /** @param {string} camp */
  function otherBox(camp) {
    const rest = camps.filter((it) => it !== camp && unserved.includes(it));
    /** @param {boolean} isOn */
    const take = (isOn) => setUnserved(isOn ? rest : [...rest, camp]);
    const label = t.setup.hasBox(isolated(camp));
    return html`<${Tick} label=${label} isOn=${!unserved.includes(camp)} onChange=${take} />`;
  }
  const secret = { type: "password", minlength: 8, required: true };
  return html`
    <${Step}
      title=${t.setup.organisation}
      number=${3}
      verb=${busy ? t.setup.making : t.setup.make}
      disabled=${busy}
      problem=${failure?.message}
      onBack=${onBack}
    >
      <form id="step" class="stack narrow" onSubmit=${make}>
        <${Field} label=${t.setup.itsName} name="name" maxlength="80" required />
        ${
          others.length > 0 &&
          html`<label class="field">
              ${t.setup.thisCamp}
              <${Choice}
                label=${t.setup.thisCamp}
                value=${here}
                options=${camps.map((it) => [it, it])}
                onChange=${setHere}
              />
            </label>
            <div class="ticks">${others.map(otherBox)}</div>`
        }
        <${Field} label=${t.setup.passphrase} name="passphrase" ...${secret} />
        <${Field} label=${t.setup.again} name="again" ...${secret} />
        <p class="hint">${t.setup.passphraseNote}</p>
      </form>
    <//>
  `;
}

/** @param {Blob} file */
async function sha256(file) {
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", await file.arrayBuffer()));
  return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * The box keeps none of these, so it goes on only once each has been read back.
 * @param {{ files: Download[], onBack: () => void }} props
 */
export function Keys({ files, onBack }) {
  const { run, busy, failure } = useWork();
  const [checked, setChecked] = useState([]);
  /** @param {File} file */
  async function check(file) {
    const digest = await sha256(file);
    if (files.every((it) => it.sha256 !== digest)) throw new Error(t.setup.otherFile);
    setChecked((/** @type {string[]} */ earlier) => [...earlier, digest]);
  }
  async function finish() {
    await call("/finish", { sha256: checked });
    await new Promise(openApp);
  }
  /** @param {Download} file */
  function card({ file_name, for_box, bytes, sha256 }) {
    const content = () => new Blob([Uint8Array.from(atob(bytes), (it) => it.charCodeAt(0))]);
    const title = for_box ? t.setup.fileFor(isolated(for_box)) : t.setup.key;
    return html`<section class="card" aria-label=${title}>
      <h2>${title}</h2>
      <p>${for_box ? t.setup.fileNote : t.setup.keyNote}</p>
      <code dir="auto">${file_name}</code>
      <button onClick=${() => saveFile(content(), file_name)}>
        <${Icon} name="download" />${t.setup.save}
      </button>
      ${
        checked.includes(sha256)
          ? html`<p class="checked" role="status"><${Icon} name="check" />${t.setup.checked}</p>`
          : html`<${FileButton}
              label=${t.setup.check}
              onFile=${(/** @type {File} */ file) => run(() => check(file))}
            />`
      }
    </section>`;
  }
  return html`
    <${Step}
      title=${t.setup.keys}
      number=${4}
      verb=${t.setup.finish}
      disabled=${busy || files.some((it) => !checked.includes(it.sha256))}
      problem=${failure?.message}
      onBack=${onBack}
      onNext=${() => run(finish)}
    >
      <p>${t.setup.keysNote}</p>
      <div class="cards">${files.map(card)}</div>
    <//>
  `;
}
