// Asks where the user is. Many field devices have no GPS of their own, so it can be typed.

import { openDialog, rememberPosition, state } from "../state.js";
import { html, useState } from "../ui.js";
import { CommandDialog } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { coordinates, fromDegrees, parsePosition } from "../words/position.js";
import { ago } from "../words/text.js";

const FIX_TIMEOUT_MS = 30_000;

/** For working out distances. No one is told. */
export const openMyPosition = () =>
  openDialog(
    () =>
      html`<${PositionDialog}
        title="Where are you?"
        verb="Set"
        note="It is used for distances and bearings from true north, and is not sent."
      />`,
  );

export const openSharePosition = (onPosition) =>
  openDialog(
    () =>
      html`<${PositionDialog}
        title="Share my position"
        verb="Attach"
        note="It goes with your next message only."
        onPosition=${onPosition}
      />`,
  );

function PositionDialog({ title, verb, note, onPosition }) {
  const { here } = state;
  const [text, setText] = useState(here ? coordinates(here.position) : "");
  const [status, setStatus] = useState(
    here && `This is where you were ${ago(Date.now() - here.at)}.`,
  );

  function locate() {
    setStatus("Looking for a fix…");
    navigator.geolocation.getCurrentPosition(
      ({ coords }) => {
        setText(coordinates(fromDegrees(coords.latitude, coords.longitude)));
        setStatus(`Good to about ${Math.ceil(coords.accuracy)} m.`);
      },
      () => setStatus("This device gave no position. Type it from a GPS or a map."),
      { enableHighAccuracy: true, timeout: FIX_TIMEOUT_MS },
    );
  }
  function use() {
    const position = parsePosition(text);
    if (!position)
      throw new Error("Write latitude, then longitude, in degrees: 11.2440, 125.0035.");
    rememberPosition(position);
    onPosition?.(position);
  }
  return html`
    <${CommandDialog} title=${title} verb=${verb} command=${use}>
      <button type="button" onClick=${locate}><${Icon} name="pin" />Ask this device</button>
      <label class="field">
        Latitude and longitude
        <input
          placeholder="11.2440, 125.0035"
          autocomplete="off"
          required
          value=${text}
          onInput=${(event) => setText(event.target.value)}
        />
      </label>
      <p class="hint" role="status">${status} ${note}</p>
    <//>
  `;
}
