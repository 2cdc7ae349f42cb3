// @ts-check
// What someone has written, in its own direction whatever that of the names in it.

import { html } from "../ui.js";
import { partsOf } from "../words/entries.js";

/** @param {{ text: string }} props */
export const UserText = ({ text }) =>
  partsOf(text).map((part, n) => (n % 2 ? html`<bdi>${part}</bdi>` : part));
