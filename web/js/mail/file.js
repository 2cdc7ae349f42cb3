// @ts-check
// Writing a file of mail, and loading one.

import { api, request } from "../node/api.js";
import { saveFile } from "../node/commands.js";
import { useCommand } from "../node/hooks.js";
import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { FileButton } from "../widgets/file-button.js";
import { Icon } from "../widgets/icon.js";

export function ByFile() {
  const { run, busy, error } = useCommand();
  const [report, setReport] = useState([]);

  /** @param {() => Promise<string[]>} work */
  const tell = (work) =>
    run(async () => {
      setReport([]);
      setReport(await work());
    });

  async function write() {
    const file = await (await request("POST", "/mail/write")).blob();
    // Its carrier sees the name, so that has nobody's in it.
    saveFile(file, `tidewater-${new Date().toISOString().slice(0, 16).replace(":", "")}Z.mail`);
    return [t.mail.written];
  }

  /** @param {File} file */
  const load = (file) => tell(async () => outcome(await api.post("/mail/load", file)));

  return html`
    <h3>${t.mail.byFile}</h3>
    <button disabled=${busy} onClick=${() => tell(write)}>
      <${Icon} name="download" />${t.mail.write}
    </button>
    <${FileButton} label=${t.mail.load} disabled=${busy} onFile=${load} />
    <p role="status">${busy ? t.mail.working : report.join(" ")}</p>
    <${Problem} error=${error} />
  `;
}

/**
 * What has come of a file, in sentences. Most files have something for others too, which is no news.
 * @param {Record<string, number>} loaded
 */
function outcome(loaded) {
  const words = t.mail.loaded;
  const isDamaged = loaded.damaged || loaded.too_large || loaded.is_cut_short;
  const isRead = loaded.taken || loaded.incomplete;
  const sentences = [
    isRead && words.taken(loaded.messages),
    !isRead && loaded.nothing_new && words.nothingNew,
    !isRead && !loaded.nothing_new && loaded.not_for_you && words.notForYou,
    loaded.carried && words.carried,
    loaded.incomplete && words.incomplete,
    loaded.files_left_out && words.filesLeftOut(loaded.files_left_out),
    isDamaged && words.damaged,
    isRead && words.answer,
  ].filter((sentence) => typeof sentence === "string");
  return sentences.length > 0 ? sentences : [words.empty];
}
