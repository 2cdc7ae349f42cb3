// Reads QR codes, from a picture or from the live camera.

import { hasTicket } from "../node/pass.js";
import { t } from "../strings/index.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { Problem } from "./dialog.js";
import { Icon } from "./icon.js";

/** A phone's photo is scaled down to this before it is searched for a code. */
const PICTURE_PX = 2400;
const PICTURE_SEARCH_MS = 3000;
/** A frame gets little time, since the next may be sharper. */
const FRAME_SEARCH_MS = 150;
const FRAME_PAUSE_MS = 150;
/** A card has some 60 modules a side, too many for a camera's default of 480 lines. */
const CAMERA = { video: { facingMode: "environment", width: 1280, height: 1280 } };

const loadDecoder = () => import("../../vendor/qr/decode.js");
/** Later, someone else may have the node's port. */
const earlyDecoder = hasTicket ? loadDecoder() : null;

/** The text of the code in a picture or in a video's present frame, or null. */
export async function readCode(source, timeLimit = PICTURE_SEARCH_MS) {
  const { default: decode } = await (earlyDecoder ?? loadDecoder());
  try {
    const picture = await createImageBitmap(source);
    const scale = Math.min(1, PICTURE_PX / Math.max(picture.width, picture.height));
    const [width, height] = [picture.width, picture.height].map((px) => Math.round(px * scale));
    const canvas = Object.assign(document.createElement("canvas"), { width, height });
    const pen = canvas.getContext("2d", { willReadFrequently: true });
    pen.drawImage(picture, 0, 0, width, height);
    picture.close();
    const { data } = pen.getImageData(0, 0, width, height);
    return decode({ width, height, data }, { effort: Infinity, timeLimit });
  } catch {
    return null;
  }
}

/** A button that turns on the camera, until a code has been read or it is pressed again. */
export function Scanner({ onCode }) {
  const [isOn, setOn] = useState(false);
  const [error, setError] = useState(null);
  function end(code) {
    setOn(false);
    if (code) onCode(code);
    else setError(t.noCamera);
  }
  function toggle() {
    setError(null);
    setOn(!isOn);
  }
  return html`
    <button type="button" onClick=${toggle}>
      <${Icon} name=${isOn ? "close" : "card"} />${isOn ? t.stopScanning : t.scan}
    </button>
    ${isOn && html`<${Viewfinder} onEnd=${end} />`}
    <${Problem} error=${error} />
  `;
}

function Viewfinder({ onEnd }) {
  const video = useRef();
  useEffect(() => {
    const shown = new AbortController();
    const end = (code) => shown.signal.aborted || onEnd(code);
    watch(video.current, shown.signal).then(end, () => end(null));
    return () => shown.abort();
  }, []);
  return html`<video
    ref=${video}
    class="viewfinder"
    aria-hidden="true"
    autoplay
    muted
    playsinline
  />`;
}

async function watch(video, signal) {
  const camera = await navigator.mediaDevices.getUserMedia(CAMERA);
  try {
    video.srcObject = camera;
    while (!signal.aborted && camera.active) {
      const code = await readCode(video, FRAME_SEARCH_MS);
      if (code) return code;
      await new Promise((resolve) => setTimeout(resolve, FRAME_PAUSE_MS));
    }
  } finally {
    camera.getTracks().forEach((track) => track.stop());
  }
}
