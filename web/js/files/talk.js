// @ts-check
// Hold to talk, and let go to send. A tap or a key records until the next, for those who can't hold.

import { t } from "../strings/index.js";
import { classes, html, useEffect, useRef, useState } from "../ui.js";
import { IconButton } from "../widgets/icon.js";
import { changeTray } from "./attach.js";
import { asItIs } from "./prepare.js";
import { record } from "./recorder.js";
import { minutes } from "./words.js";

/** A press that ends before so much is recorded was a tap. */
const LEAST_HOLD_MS = 500;
/** A thumb that has strayed this far from the button means to cancel. */
const STRAY_PX = 60;
/** A recording ends by itself then, and waits in the composer: it may have begun in a pocket. */
const LONGEST_MS = 5 * 60_000;

/** @typedef {{ recording?: import("./recorder.js").Recording, isHeld: boolean }} Take */

/** @param {{ group: string, onSend: () => void }} props */
export function TalkButton({ group, onSend }) {
  /** @type {{ current: Take | null }} */
  const take = useRef(null);
  const [, setNow] = useState(0);
  const redraw = () => setNow(performance.now());
  const recordedMs = () => performance.now() - (take.current?.recording?.startedAt ?? Infinity);

  /** @param {boolean} isHeld */
  async function begin(isHeld) {
    /** @type {Take} */
    const own = (take.current = { isHeld });
    await changeTray(group, async () => (own.recording = await record()));
    if (take.current !== own) own.recording?.stop();
    else if (!own.recording) take.current = null;
    redraw();
  }
  /** @param {"send" | "keep" | "drop"} fate */
  async function end(fate) {
    const [isCut, note] = [take.current?.recording?.isCut(), take.current?.recording?.stop()];
    take.current = null;
    redraw();
    if (!note || fate === "drop") return;
    await changeTray(group, async (files) => {
      files.push({ file: await asItIs(await note) });
      if (isCut) throw new Error(t.files.cutShort);
      if (fate === "send") onSend();
    });
  }
  useEffect(() => {
    if (!take.current) return undefined;
    const isOver = () =>
      document.hidden || recordedMs() > LONGEST_MS || take.current?.recording?.isCut();
    const timer = setInterval(() => (isOver() ? end("keep") : redraw()), 200);
    return () => clearInterval(timer);
  }, [take.current]);
  useEffect(() => () => void end("keep"), []);

  /** @param {PointerEvent & { currentTarget: Element }} event */
  function onPointerDown({ button, currentTarget, pointerId }) {
    if (button !== 0) return;
    currentTarget.setPointerCapture(pointerId);
    if (take.current) take.current.isHeld = true;
    else begin(true);
  }
  /** @param {PointerEvent & { currentTarget: Element }} event */
  function onPointerUp({ currentTarget, clientX, clientY }) {
    if (!take.current?.isHeld) return;
    take.current.isHeld = false;
    const { x, y, width, height } = currentTarget.getBoundingClientRect();
    if (Math.hypot(clientX - x - width / 2, clientY - y - height / 2) > STRAY_PX) end("drop");
    else if (recordedMs() >= LEAST_HOLD_MS) end("send");
  }
  /** @param {MouseEvent} event */
  const onClick = ({ detail }) => detail === 0 && (take.current ? end("send") : begin(false));

  const isOn = Boolean(take.current);
  return html`
    ${
      isOn &&
      html`<div class="recording">
        <b role="timer" aria-label=${t.files.recording}
          >${minutes(Math.max(0, recordedMs() / 1000))}</b
        >
        ${take.current?.isHeld ? html`<small>${t.files.whileHeld}</small>` : html`<button type="button" onClick=${() => end("drop")}>${t.cancel}</button>`}
      </div>`
    }
    <${IconButton}
      class=${classes({ round: true, talk: true, danger: isOn })}
      icon=${isOn && !take.current?.isHeld ? "up" : "mic"}
      label=${isOn ? t.files.finish : t.files.talk}
      onPointerDown=${onPointerDown}
      onPointerUp=${onPointerUp}
      onPointerCancel=${() => take.current && (take.current.isHeld = false)}
      onContextMenu=${(/** @type {Event} */ event) => event.preventDefault()}
      onClick=${onClick}
    />
  `;
}
