// Every word that the app shows is in this folder, one file for each language. To add one, copy
// `en.js`, translate it, and list it here. The two pages that come before the app have no script,
// so theirs are in `crates/tidewater/src/handout/`, and the tests ask for those too.

import en from "./en.js";
import es from "./es.js";
import { store } from "../storage.js";

export const LANGUAGES = { en, es };

const wanted = [
  globalThis.localStorage?.getItem("language"),
  ...(globalThis.document ? navigator.languages : []),
];
const base = (tag) => tag?.split("-")[0];

/** The user's choice, or else the browser's. It keeps its region, for dates and numbers. */
export const locale = wanted.find((tag) => Object.hasOwn(LANGUAGES, base(tag))) ?? "en";
export const language = base(locale);

/** The strings of that language. Those with something to fill in are functions. */
export const t = LANGUAGES[language];

export function chooseLanguage(code) {
  store("language", code);
  location.reload();
}
