// The panel that finds messages: by their words, or those that came late or were urgent.

import { api } from "../node/api.js";
import { html, useEffect, useState } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Panel } from "../widgets/panel.js";
import { gist, messageOf } from "../words/entries.js";
import { who } from "../words/people.js";
import { count, sentAt } from "../words/text.js";

const TYPING_PAUSE_MS = 150;
/** How much text is shown before the first match. */
const LEAD = 30;
const FILTERS = { late: "Arrived late", urgent: "Urgent" };

export function SearchPanel({ group, onPick }) {
  const [text, setText] = useState("");
  const [only, setOnly] = useState(null);
  const [found, setFound] = useState({});
  const search = (before) =>
    api.get(`/app/conversations/${group.id}/search`, { text, only, before });

  useEffect(() => {
    if (!text.trim() && !only) return setFound({});
    let current = true;
    const show = (result) => current && setFound(result);
    const timer = setTimeout(
      () => search().then(show, (error) => show({ error: error.message })),
      TYPING_PAUSE_MS,
    );
    return () => {
      current = false;
      clearTimeout(timer);
    };
  }, [text, only]);

  const { entries, more, error } = found;
  async function showMore() {
    const next = await search(entries.at(-1).arrival).catch((failure) => ({
      entries: [],
      more,
      error: failure.message,
    }));
    setFound((latest) =>
      latest === found ? { ...next, entries: [...entries, ...next.entries] } : latest,
    );
  }
  const filter = ([name, label]) =>
    html`<button
      class="chip"
      aria-pressed=${only === name}
      onClick=${() => setOnly(only === name ? null : name)}
    >
      ${label}
    </button>`;
  return html`
    <${Panel} title="Search">
      <div class="stack padded">
        <input
          type="search"
          dir="auto"
          aria-label="Words to find"
          placeholder="Words to find"
          autofocus
          value=${text}
          onInput=${(event) => setText(event.target.value)}
        />
        <div class="chips">${Object.entries(FILTERS).map(filter)}</div>
        <${Problem} error=${error} />
        <p class="hint" role="status">
          ${entries && (more ? `The latest ${entries.length} messages` : count(entries.length, "message"))}
        </p>
      </div>
      <ul>
        ${entries?.map((entry) => html`<${Result} key=${entry.place} group=${group} entry=${entry} word=${text.trim().split(/\s/)[0]} onPick=${onPick} />`)}
      </ul>
      ${more && html`<div class="stack padded"><button onClick=${showMore}>Show older</button></div>`}
    <//>
  `;
}

function Result({ group, entry, word, onPick }) {
  const { id, sender, content, sent_at_unix_s, after_removal } = messageOf(entry);
  const { text } = content;
  const at = word ? text.toLowerCase().indexOf(word.toLowerCase()) : -1;
  const end = at + word.length;
  const excerpt =
    at < 0
      ? gist(content)
      : html`${at > LEAD && "…"}${text.slice(Math.max(0, at - LEAD), at)}<mark>${text.slice(at, end)}</mark>${text.slice(end, end + 200)}`;
  return html`
    <li>
      <button class="row" onClick=${() => onPick(id)}>
        <span class="lines">
          <small
            ><b>${who(group, sender)}</b> ·
            ${after_removal ? "a former member" : sentAt(sent_at_unix_s)}</small
          >
          <span class="excerpt" dir="auto">${excerpt}</span>
        </span>
      </button>
    </li>
  `;
}
