// @ts-check
// Plays a voice note. It can be wound, and one that ends starts the note right below it.

import { t } from "../strings/index.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { IconButton } from "../widgets/icon.js";
import { minutes } from "./words.js";

const TURN = "turn-to-play";

/** The file whose turn has come, until the user plays or pauses any. It may still be on its way. @type {Element | null} */
let next = null;

/**
 * How often it has been the turn of the file in this box.
 * @type {(box: { current: Element }) => number}
 */
export function useTurn(box) {
  const [turn, setTurn] = useState(0);
  useEffect(
    () => box.current.addEventListener(TURN, () => setTurn((/** @type {number} */ it) => it + 1)),
    [],
  );
  return turn;
}

/** @param {{ target: Element }} event */
function passTurn({ target }) {
  next = target.closest(".timeline li")?.nextElementSibling?.querySelector(".file.sound") ?? null;
  next?.dispatchEvent(new Event(TURN));
}

/** @param {{ url: string, title: string, seconds: number, turn: number }} props */
export function Player({ url, title, seconds, turn }) {
  const audio = useRef();
  const [{ isPlaying, at, whole, isBroken }, setShown] = useState({ at: 0, whole: seconds });
  useEffect(() => {
    const element = audio.current;
    return () => element.pause();
  }, []);
  useEffect(() => void (next?.contains(audio.current) && play(true)), [turn]);
  /** @param {{ target: HTMLAudioElement }} event */
  function follow({ target: { paused, ended, currentTime, duration } }) {
    // A recorder writes no length into a note.
    const whole = Number.isFinite(duration) ? duration : seconds;
    setShown({ isPlaying: !paused, at: ended ? 0 : currentTime, whole });
  }
  /** @param {boolean} isWanted */
  function play(isWanted) {
    next = null;
    document.querySelectorAll("audio").forEach((it) => it.pause());
    if (isWanted) audio.current.play().catch(() => {}); // The element tells of its own error.
  }
  /** @param {{ target: HTMLInputElement }} event */
  function wind({ target }) {
    audio.current.currentTime = target.valueAsNumber;
    follow({ target: audio.current });
  }
  return html`
    <div class="file-row">
      <audio
        ref=${audio}
        src=${url}
        preload="auto"
        onPlay=${follow}
        onPause=${follow}
        onTimeUpdate=${follow}
        onDurationChange=${follow}
        onEnded=${passTurn}
        onError=${() => setShown({ isBroken: true })}
      />
      <${IconButton}
        icon=${isPlaying ? "pause" : "play"}
        label=${isPlaying ? t.files.pause : t.files.play}
        disabled=${isBroken}
        onClick=${() => play(!isPlaying)}
      />
      <span class="lines">
        <b>${title}</b>
        ${
          isBroken
            ? html`<small class="wraps">${t.files.unplayable}</small>`
            : html`<input
                type="range"
                aria-label=${t.files.wind}
                aria-valuetext=${minutes(at)}
                max=${whole}
                step="any"
                value=${at}
                onInput=${wind}
              />`
        }
      </span>
    </div>
  `;
}
