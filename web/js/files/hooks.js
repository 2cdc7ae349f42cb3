// @ts-check
// How a view gets at a message's file.

import { api, request, sleep } from "../node/api.js";
import { saveFile } from "../node/commands.js";
import { useEffect, useLayoutEffect, useState } from "../ui.js";
import { pictureIn, soundIn } from "./kinds.js";

/** The first and the longest pause between two looks at a file that is on its way, and at any other. */
const LOOKS_MS = { first: 40, fetching: 500, idle: 3000 };

/** @typedef {import("./kinds.js").Bytes} Bytes */
/** @typedef {{ state: "whole" | "absent" | "fetching" | "sought" | "no_room", held: number, size: number }} Progress */
/** @typedef {{ url: string, isSound: boolean, ratio: number }} Media `url` is empty if it is neither picture nor sound. */

/**
 * The one place where another person's bytes get a URL that the page shows.
 * @type {(bytes: Bytes) => Media}
 */
function mediaIn(bytes) {
  const picture = pictureIn(bytes);
  const type = picture?.type ?? soundIn(bytes);
  const url = type ? URL.createObjectURL(new Blob([bytes], { type })) : "";
  return {
    url,
    isSound: Boolean(type) && !picture,
    ratio: picture ? picture.width / picture.height : 0,
  };
}

/**
 * The picture that some base64 is, if it is one.
 * @type {(text: string) => Media | null}
 */
export function usePreview(text) {
  const [media, setMedia] = useState(null);
  useLayoutEffect(() => {
    const made = mediaIn(Uint8Array.from(atob(text), (it) => it.charCodeAt(0)));
    setMedia(made.ratio ? made : null);
    return () => URL.revokeObjectURL(made.url);
  }, [text]);
  return media;
}

/**
 * Whether an element has been in view. A page has hundreds of messages.
 * @type {(box: { current: Element }) => boolean}
 */
export function useWasInView(box) {
  const [was, setWas] = useState(false);
  useEffect(() => {
    const watcher = new IntersectionObserver(
      (all) => all.some((it) => it.isIntersecting) && setWas(true),
    );
    watcher.observe(box.current);
    return () => watcher.disconnect();
  }, []);
  return was;
}

/**
 * Follows a file while `isOn`, and loads it once it is whole if it `isMedia`.
 * @param {string} path
 * @param {{ isOn: boolean, isMedia: boolean }} options
 * @returns {{ progress?: Progress, media?: Media, error?: string, fetch: () => void, save: (name: string) => void }}
 */
export function useFile(path, { isOn, isMedia }) {
  const [known, setKnown] = useState({});
  const [asked, setAsked] = useState(0);
  const bytes = async () =>
    new Uint8Array(await (await request("GET", `${path}/bytes`)).arrayBuffer());
  useEffect(() => {
    let [isOver, url] = [!isOn, ""];
    /** Resolves to whether there is more to come. */
    async function look(pauseMs = 0) {
      /** @type {Progress} */
      const progress = await api.get(path);
      const whole = progress.state === "whole" && isMedia && (await bytes());
      if (isOver) return false;
      const media = whole ? mediaIn(whole) : undefined;
      url = media?.url ?? "";
      setKnown({ progress, media });
      if (progress.state === "whole") return false;
      await sleep(
        Math.min(pauseMs, progress.state === "fetching" ? LOOKS_MS.fetching : LOOKS_MS.idle),
      );
      return true;
    }
    /** @param {import("../node/api.js").ApiError} error */
    async function onFailure(error) {
      // One that has turned out to be damaged is fetched again.
      const isFinal = error.passing === false && error.code !== "file_not_here";
      if (isFinal && !isOver) setKnown({ error: error.message });
      await sleep(LOOKS_MS.fetching);
      return !isFinal;
    }
    (async () => {
      for (let ms = LOOKS_MS.first; !isOver && (await look(ms).catch(onFailure));) ms *= 1.5;
    })();
    return () => {
      isOver = true;
      URL.revokeObjectURL(url);
    };
  }, [path, isOn, asked]);

  const lookAgain = () => setAsked(asked + 1);
  /** @param {import("../node/api.js").ApiError} error */
  const show = (error) =>
    error.code === "file_not_here" ? lookAgain() : setKnown({ ...known, error: error.message });
  return {
    ...known,
    fetch: () => api.post(path).then(lookAgain, show),
    save: (name) =>
      bytes().then(
        (it) => saveFile(new Blob([it], { type: "application/octet-stream" }), name),
        show,
      ),
  };
}
