// @ts-check
// The page that sets up a new box: which step is shown, and what the earlier ones have settled.

import { language, t } from "../strings/index.js";
import { html, render, useLayoutEffect, useRef, useState } from "../ui.js";
import { FileButton } from "../widgets/file-button.js";
import { LanguageChoice } from "../widgets/language.js";
import { call, inBase64, openApp, useWork } from "./box.js";
import { Columns } from "./columns.js";
import { Keys, Organisation } from "./organisation.js";
import { Choice, Field, Step, withFields } from "./parts.js";
import { People } from "./people.js";

/** The code pages in which spreadsheet programs save CSV, in the order of their strings. */
const CODE_PAGES = ["1252", "1250", "1251", "1254", "1256"].map((it) => `windows-${it}`);

function Setup() {
  const { run, busy, failure } = useWork();
  const [step, setStep] = useState("start");
  const [reading, setReading] = useState();
  const [files, setFiles] = useState([]);
  /** The latest, which an answer may not have come for yet. */
  const spreadsheet = useRef();
  useLayoutEffect(() => void run(() => call("")), []);

  /** @param {import("./box.js").Spreadsheet} next */
  async function read(next) {
    spreadsheet.current = next;
    const answer = await call("/reading", next);
    if (spreadsheet.current !== next) return;
    spreadsheet.current = { ...next, choices: answer.choices };
    setReading(answer);
  }
  /** @param {import("./box.js").Choices} changes */
  function choose(changes) {
    const choices = { ...spreadsheet.current.choices, ...changes };
    setReading({
      ...reading,
      choices: { ...reading.choices, ...JSON.parse(JSON.stringify(changes)) },
    });
    return run(() => read({ ...spreadsheet.current, choices }));
  }
  /** @type {(file: string, encoding?: string) => Promise<void>} */
  async function begin(file, encoding) {
    await read({
      file,
      encoding,
      choices: { everyone: t.setup.everyone, command: t.setup.command },
    });
    setStep("columns");
  }
  /** @param {string} to */
  const go = (to) => () => run(async () => setStep(to));
  const shared = { reading, choose, busy, problem: failure?.message };

  switch (step) {
    case "columns":
      return html`<${Columns} ...${shared} onBack=${go("start")} onNext=${go("people")} />`;
    case "people":
      return html`<${People} ...${shared} onBack=${go("columns")} onNext=${go("organisation")} />`;
    case "organisation":
      return html`<${Organisation}
        camps=${reading.camps}
        spreadsheet=${spreadsheet.current}
        onBack=${go("people")}
        onMade=${(/** @type {unknown} */ made) => (setFiles(made), setStep("keys"))}
      />`;
    case "keys":
      return html`<${Keys} files=${files} onBack=${go("organisation")} />`;
    case "join":
      return html`<${Join} file=${files[0]} onBack=${go("start")} />`;
  }
  const codePages = CODE_PAGES.map((it, at) => [it, t.setup.codePages().at(at)]);
  return html`
    <${Step} title=${t.setup.title} problem=${failure?.message}>
      <div class="cards">
        <section class="card">
          <h2>${t.setup.first}</h2>
          <p>${t.setup.firstNote}</p>
          <${FileButton}
            label=${t.setup.chooseSheet}
            disabled=${busy}
            onFile=${(/** @type {File} */ file) => run(async () => begin(await inBase64(file)))}
          />
          ${
            failure?.code === "bad_code_page" &&
            html`<${Choice}
              label=${t.setup.codePage}
              value=""
              options=${[["", t.setup.codePage], ...codePages]}
              onChange=${(/** @type {string} */ it) => run(() => begin(spreadsheet.current.file, it))}
            />`
          }
        </section>
        <section class="card">
          <h2>${t.setup.further}</h2>
          <p>${t.setup.furtherNote}</p>
          <${FileButton}
            label=${t.setup.chooseBoxFile}
            disabled=${busy}
            onFile=${(/** @type {File} */ file) => (setFiles([file]), setStep("join"))}
          />
        </section>
      </div>
      <${LanguageChoice} />
    <//>
  `;
}

/** @param {{ file: File, onBack: () => void }} props */
function Join({ file, onBack }) {
  const { run, busy, failure } = useWork();
  const join = withFields(({ passphrase }) =>
    run(async () => {
      await call("/join", { file: await inBase64(file), passphrase });
      await new Promise(openApp);
    }),
  );
  return html`
    <${Step}
      title=${t.setup.further}
      verb=${t.setup.finish}
      disabled=${busy}
      problem=${failure?.message}
      onBack=${onBack}
    >
      <form id="step" class="stack narrow" onSubmit=${join}>
        <b dir="auto">${file.name}</b>
        <${Field} label=${t.setup.passphrase} name="passphrase" type="password" required />
        <p>${t.setup.joinNote}</p>
      </form>
    <//>
  `;
}

document.documentElement.lang = language;
render(html`<${Setup} />`, document.body);
