// Any list of people, in sections, with one filter for all of them. It stays short in a group of 500.

import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { byName, fitting, isMe, labelOf } from "../words/people.js";
import { lastHeard, presence } from "../words/reach.js";
import { number } from "../words/text.js";
import { Avatar } from "./avatar.js";
import { Seal } from "./credentials.js";

/** So many are taken in at a glance, and need no filter. */
const FEW = 5;
/** A longer section is cut short until it is asked for, so that it does not bury the next. */
const MOST_ROWS = 12;

const meFirst = (a, b) => isMe(b.id) - isMe(a.id) || byName(a, b);

/** Each section is `{ title, people, row, tone, order }`, where `row(person)` draws one. Those whose titles are in `whole` are never cut short. */
export function PeopleList({ sections, whole: first = [] }) {
  const [words, setWords] = useState("");
  const [whole, setWhole] = useState(first);
  const total = sections.reduce((sum, { people }) => sum + people.length, 0);
  const found = sections
    .map((section) => ({ ...section, people: section.people.filter(fitting(words)) }))
    .filter(({ people }) => people.length > 0);

  function draw({ title, people, row, tone = "", order = () => 0 }) {
    const sorted = people.sort((a, b) => order(a, b) || meFirst(a, b));
    const shown = whole.includes(title) ? sorted : sorted.slice(0, MOST_ROWS);
    const showAll = () => setWhole([...whole, title]);
    return html`
      <div key=${title} role="group" aria-label=${title}>
        <h3 class="section ${tone}">${title} · ${number(people.length)}</h3>
        <ul>
          ${shown.map((person) => html`<li key=${person.id}>${row(person)}</li>`)}
        </ul>
        ${shown.length < people.length && html`<button type="button" class="row show-all" onClick=${showAll}>${t.showAll(people.length)}</button>`}
      </div>
    `;
  }
  return html`
    <div class="people">
      ${
        (total > FEW || words) &&
        html`<input
          type="search"
          dir="auto"
          aria-label=${t.filterPeople}
          placeholder=${t.filterPeople}
          value=${words}
          onInput=${(event) => setWords(event.target.value)}
          onKeyDown=${(event) => event.key === "Enter" && event.preventDefault()}
        />`
      }
      ${found.map(draw)}
      ${words && found.length === 0 && html`<p class="hint padded">${t.nobodyFits}</p>`}
    </div>
  `;
}

/** `children` are further lines, and `after` is a second control. */
export const PersonRow = ({ person, onClick, after, children }) => html`
  <div class="beside">
    <button type="button" class="row" onClick=${onClick}>
      <${Avatar} ...${person} />
      <span class="lines">
        <b
          ><${Seal}
            person=${person}
          />${isMe(person.id) ? t.nameIsMine(labelOf(person)) : labelOf(person)}</b
        >${children}
      </span>
    </button>
    ${after}
  </div>
`;

export const Heard = ({ person }) =>
  html`<small class="heard wraps ${presence(person)}">${lastHeard(person)}</small>`;
