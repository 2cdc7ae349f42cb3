// @ts-check
// A message's photo, voice note or other file.

import { api } from "../node/api.js";
import { t } from "../strings/index.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { isolated } from "../words/text.js";
import { isVoid, revisionOf } from "../words/versions.js";
import { useFile, usePreview, useWasInView } from "./hooks.js";
import { Player, useTurn } from "./player.js";
import { fileOf, iconOf, secondsOf, sizeOf, titleOf } from "./words.js";

/** In the timeline a picture is cropped to between these, and keeps its room while it loads. */
const RATIOS = { least: 3 / 4, usual: 4 / 3, most: 2 };

/** @typedef {import("./words.js").Named} Named */
/** @typedef {{ id: string, after_removal: boolean, extensions?: { file?: Named }[] }} Message */
/** @typedef {{ group: { id: string }, message: Message, inFull?: boolean, isWithdrawn?: boolean }} Props */

/** @param {Props} props */
export function MessageFile(props) {
  const file = fileOf(props.message);
  if (file && props.isWithdrawn) return html`<p class="text">${isolated(titleOf(file))}</p>`;
  return file && html`<${FileView} key=${props.message.id} file=${file} ...${props} />`;
}

/**
 * The file that a correction has from an earlier version, for as long as it holds. Only the node knows which.
 * @param {Props & { message: any, fate: any }} props
 */
export function InheritedFile({ fate, ...props }) {
  const [{ group, message }, [file, setFile]] = [props, useState(null)];
  const revision = revisionOf(message);
  const mayHaveOne = Boolean(
    revision && !revision.is_withdrawn && !fileOf(message) && !isVoid(fate),
  );
  useEffect(() => {
    const path = `/groups/${group.id}/messages/${message.id}/file`;
    if (mayHaveOne) api.get(path).then(setFile, () => setFile(null));
  }, [message.id, mayHaveOne]);
  if (!mayHaveOne || !file) return null;
  return html`<${FileView} file=${{ ...file, preview: "" }} ...${props} />
    ${file.is_sharers_word && html`<p class="flags"><b class="flag">${t.handover.enclosed}</b></p>`}`;
}

/** @param {Props & { file: Named }} props */
function FileView({ group, message, file, inFull }) {
  const box = useRef();
  // Nothing that a thief may have sent is decoded. It can only be fetched and saved, by a tap.
  const icon = message.after_removal ? "clip" : iconOf(file);
  const preview = usePreview(icon === "picture" ? file.preview : "");
  const path = `/groups/${group.id}/messages/${message.id}/file`;
  const turn = useTurn(box);
  const { progress, media, error, fetch, save } = useFile(path, {
    isOn: useWasInView(box) || turn > 0,
    isMedia: icon !== "clip",
  });
  const picture = icon === "picture" && (media?.ratio ? media : preview);
  const hasFrame = icon === "picture" && (picture || (!media && progress?.state !== "absent"));
  const ratio = Math.min(Math.max(preview?.ratio ?? RATIOS.usual, RATIOS.least), RATIOS.most);
  const [title, isWhole] = [isolated(titleOf(file)), progress?.state === "whole"];
  const isPlayable = icon === "mic" && media?.isSound;
  const hasRow = inFull || error || !(isPlayable || (media && picture === media));
  return html`
    <div class=${icon === "mic" ? "file sound" : "file"} ref=${box}>
      ${hasFrame && html`<div class="photo" style=${{ aspectRatio: String(inFull && picture ? picture.ratio : ratio) }}>${picture && html`<img src=${picture.url} alt=${title} />`}</div>`}
      ${isPlayable && html`<${Player} url=${media.url} title=${title} seconds=${secondsOf(file)} turn=${turn} />`}
      ${
        hasRow &&
        html`<div class="file-row">
          <${Icon} name=${icon} />
          <span class="lines">
            <b class="wraps">${title}</b>
            <small class="wraps">${error ?? noteOn(file, progress)}</small>
            ${progress?.state === "fetching" && html`<progress aria-label=${title} max=${file.size} value=${progress.held} />`}
          </span>
          ${progress?.state === "absent" && html`<button class="chip" onClick=${fetch}>${t.files.fetch}</button>`}
          ${isWhole && html`<${IconButton} icon="download" label=${t.files.save} onClick=${() => save(file.name)} />`}
        </div>`
      }
    </div>
  `;
}

/** @type {(file: { size: number }, progress?: import("./hooks.js").Progress) => string} */
export function noteOn({ size }, progress) {
  if (progress?.state === "fetching") return t.files.soFar(sizeOf(progress.held), sizeOf(size));
  if (progress?.state === "sought") return t.files.sought;
  return progress?.state === "no_room" ? t.files.noRoom : sizeOf(size);
}
