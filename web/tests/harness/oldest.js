// The oldest browsers that the app promises to run in, and what MDN says that they lack.

import compat from "@mdn/browser-compat-data" with { type: "json" };

export const OLDEST = { safari_ios: 15.4, chrome_android: 111, firefox_android: 125 };

function isLacking({ __compat: { support } }, browser) {
  const isThere = (it) =>
    !it.flags &&
    !it.prefix &&
    !it.alternative_name &&
    parseFloat(String(it.version_added).replace("≤", "")) <= OLDEST[browser] &&
    !(parseFloat(it.version_removed) <= OLDEST[browser]);
  return ![support[browser] ?? []].flat().some(isThere);
}

const parts = (feature) => Object.entries(feature).filter(([, part]) => part.__compat);

/** Every global, and every member of one, as `{ owner, name, isStatic, isMissing }`. */
export function scriptFeatures(browsers = Object.keys(OLDEST)) {
  const { builtins } = compat.javascript;
  const row = (owner, name, feature) => ({
    owner,
    name: name.replace(/_static$/, ""),
    isStatic: name.endsWith("_static"),
    isMissing: browsers.some((browser) => isLacking(feature, browser)),
  });
  return [compat.api, builtins, builtins.Intl]
    .flatMap(parts)
    .flatMap(([owner, it]) => [
      row("globalThis", owner, it),
      ...parts(it).map(([name, member]) => row(owner, name, member)),
    ]);
}

/** Whether one of them lacks this feature of CSS, such as `("properties", "translate")`. */
export function isMissingInStyles(kind, name) {
  const feature = compat.css[kind][name];
  return Boolean(feature) && Object.keys(OLDEST).some((browser) => isLacking(feature, browser));
}
