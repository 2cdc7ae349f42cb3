// How a view asks the node something, or tells it to do something.

import { state } from "../state.js";
import { t } from "../strings/index.js";
import { useEffect, useState } from "../ui.js";
import { api } from "./api.js";
import { refreshAll } from "./follow.js";

/** The answer to a GET, or undefined until there is one. Asks again when `revision` changes. */
export function useAnswer(path, revision) {
  const [answer, setAnswer] = useState({});
  useEffect(() => {
    api.get(path).then(
      (value) => setAnswer({ path, value }),
      () => {}, // The last answer stays, and the shell says if the node is down.
    );
  }, [path, revision]);
  return answer.path === path ? answer.value : undefined;
}

const LOOK_MS = 1000;

/** A revision that rises each second, for an answer whose changes make no event. */
export function useLooks() {
  const [looks, setLooks] = useState(0);
  useEffect(() => {
    const timer = setTimeout(() => setLooks(looks + 1), LOOK_MS);
    return () => clearTimeout(timer);
  }, [looks]);
  return looks;
}

/** A button that has just slid under the thumb can't be pressed by a tap meant for the last. */
const SETTLE_MS = 600;

/** Whether a row has stood still for long enough to be answered. It moves whenever `order` changes. */
export function useSettled(order) {
  const [settledFor, setSettledFor] = useState(null);
  useEffect(() => {
    const timer = setTimeout(() => setSettledFor(order), SETTLE_MS);
    return () => clearTimeout(timer);
  }, [order]);
  return settledFor === order;
}

/** `run(work)` carries out a command and resolves to whether it worked; `error` says why not. */
export function useCommand() {
  const [{ busy, error, unansweredAt }, setStatus] = useState({ busy: false });
  async function run(work) {
    setStatus({ busy: true });
    try {
      await work();
      await refreshAll();
      // A later command may have failed meanwhile, and its error stays.
      setStatus((status) => ({ ...status, busy: false }));
      return true;
    } catch (failure) {
      setStatus({
        busy: false,
        error: failure.message,
        unansweredAt: failure.status === 0 ? state.revision : null,
      });
      return false;
    }
  }
  const isBack = state.link === "up" && state.revision > (unansweredAt ?? Infinity);
  return { run, busy, error: isBack ? t.tryAgain : error };
}
