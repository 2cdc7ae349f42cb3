// Asks where the user is. Many field devices have no GPS of their own, so it can be typed.

import { chooseNotation, openDialog, rememberPosition, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { CommandDialog } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { PlaceField } from "../widgets/place-field.js";
import { placeName } from "../words/entries.js";
import { isFresh } from "../words/here.js";
import { NOTATIONS, fromDegrees, parsePosition } from "../words/position.js";
import { ago } from "../words/text.js";

export const FIX_TIMEOUT_MS = 30_000;
const EXAMPLE = fromDegrees(11.244, 125.0035);

const open = (props) => openDialog(() => html`<${PositionDialog} ...${props} />`);

/** For working out distances. No one is told. */
export const openMyPosition = () =>
  open({ title: t.whereAreYou, verb: t.set, note: t.whereAreYouNote });

export const openSharePosition = (onPosition, onMap) =>
  open({ title: t.sharePosition, verb: t.attach, note: t.sharePositionNote, onPosition, onMap });

/** The map takes it as of now, so an old one is not offered. */
export const openTypedPosition = (onPosition) =>
  open({
    title: t.whereAreYou,
    verb: t.handover.verb,
    note: t.map.typedNote,
    onPosition,
    offered: isFresh(state.here) ? state.here : null,
  });

export function NotationChoice({ onChoose }) {
  function chip([notation, label]) {
    function choose() {
      chooseNotation(notation);
      onChoose?.();
    }
    const pressed = notation === state.notation;
    return html`<button type="button" class="chip" aria-pressed=${pressed} onClick=${choose}>
      ${label}
    </button>`;
  }
  return html`
    <div role="group" aria-label=${t.showPositionsAs}>
      <h3 class="caption">${t.showPositionsAs}</h3>
      <div class="chips">${Object.entries(t.notation).map(chip)}</div>
    </div>
  `;
}

function PositionDialog({ title, verb, note, onPosition, onMap, offered = state.here }) {
  // It keeps its age for as long as the field has it.
  const [here, setHere] = useState(offered);
  const [text, setText] = useState(here ? placeName(here.position) : "");
  const [status, setStatus] = useState(here && t.whereYouWere(ago(Date.now() - here.at)));
  const isUntouched = here && Object.values(NOTATIONS).some((it) => it(here.position) === text);
  const position = isUntouched ? here.position : parsePosition(text);

  function locate() {
    setStatus(t.locating);
    navigator.geolocation.getCurrentPosition(
      ({ coords }) => {
        const found = fromDegrees(coords.latitude, coords.longitude);
        setHere({ position: found, at: Date.now() });
        setText(placeName(found));
        setStatus(t.accuracy(Math.ceil(coords.accuracy)));
      },
      () => setStatus(t.noFix),
      { enableHighAccuracy: true, timeout: FIX_TIMEOUT_MS },
    );
  }
  function use() {
    const examples = Object.values(NOTATIONS).map((write) => write(EXAMPLE));
    if (!position) throw new Error(t.badPosition(examples.join(" · ")));
    rememberPosition(isUntouched ? here : { position, at: Date.now() });
    return onPosition?.(position);
  }
  return html`
    <${CommandDialog} title=${title} verb=${verb} command=${use}>
      <button type="button" onClick=${locate}><${Icon} name="pin" />${t.useGps}</button>
      <${PlaceField}
        label=${t.positionField}
        placeholder=${placeName(EXAMPLE)}
        required
        ...${{ text, setText }}
      />
      <p class="hint" role="status">${status} ${note}</p>
      ${onMap && html`<button type="button" onClick=${onMap}><${Icon} name="map" />${t.map.shareInstead}</button>`}
      <${NotationChoice} onChoose=${() => position && setText(placeName(position))} />
    <//>
  `;
}
