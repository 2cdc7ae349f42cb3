// Initials on a coloured disc, or on a square for a group, so that none can pass for a person.

import { html } from "../ui.js";

const HUES = 8;
const graphemes = new Intl.Segmenter();

/** The class that gives a person or a group the same colour on every device. */
export const hue = (id) => `hue-${parseInt(id.slice(0, 2), 16) % HUES}`;

function initials(name) {
  // Call signs differ in their numbers.
  const [, letter, digits] = /^(\p{L}).*\s(\d{2,3})$/u.exec(name) ?? [];
  if (digits) return (letter.toUpperCase() + digits).slice(-3);
  const words = name.match(/[\p{L}\p{N}\p{Extended_Pictographic}]\S*/gu) ?? [];
  const firsts = words.slice(0, 2).map((word) => graphemes.segment(word).containing(0).segment);
  // The non-joiner keeps two Arabic initials from reading as a word.
  return firsts.join("\u200c").toUpperCase();
}

export const Avatar = ({ id, name, isGroup }) =>
  html`<span class="avatar ${hue(id)} ${isGroup ? "of-group" : ""}" aria-hidden="true"
    >${initials(name)}</span
  >`;
