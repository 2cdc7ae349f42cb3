// The panel that finds messages, in one group or in all: by their words, their sender or their kind.

import { openShared } from "../dialogs/handover.js";
import { api } from "../node/api.js";
import { go, groupById, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useEffect, useState } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Panel } from "../widgets/panel.js";
import { UserText } from "../widgets/user-text.js";
import { gistOf, messageOf, partsOf, placeName } from "../words/entries.js";
import { titleOf, who } from "../words/people.js";
import { parsePosition } from "../words/position.js";
import { sentAt, whereIn } from "../words/text.js";
import { lead } from "../words/versions.js";

const TYPING_PAUSE_MS = 150;
const PAGE = 50;
/** How much text is shown before the first match. */
const LEAD = 30;

/** What was looked for at each visit, for Back. The browser's history would put it on the disk. */
const searches = new Map();

/** With no `group`, it has all of them. `onPick(id)` shows a message of that group. */
export function SearchPanel({ group, onPick }) {
  const left = searches.get(state.route.visit);
  const [text, setText] = useState(left?.text ?? "");
  const [only, setOnly] = useState(left?.only ?? null);
  const [everywhere, setEverywhere] = useState(left?.everywhere ?? !group);
  searches.set(state.route.visit, { text, only, everywhere });
  const [found, setFound] = useState({});
  /** How many results are wanted. The node reads only so far in one call, so it may take many. */
  const [wanted, setWanted] = useState(PAGE);
  const terms = { text, only, group: !everywhere && group.id, ...placeIn(text) };
  /** One more than is shown says whether there are more. */
  async function searchShared(count) {
    const all = await api.get("/app/search/shared", { ...terms, most_shared: count + 1 });
    return { shared: all.slice(0, count), hasMoreShared: all.length > count };
  }
  async function search(before) {
    const next = await api.get("/app/search", { ...terms, before });
    // What was handed over is older than all the rest.
    return { ...next, ...(!next.more && (await searchShared(wanted))) };
  }

  /** Shows what a search gives after `earlier`, unless the search has changed meanwhile. */
  function ask(earlier, pause) {
    let current = true;
    const show = (result) => current && setFound({ ...result, query });
    const timer = setTimeout(
      () =>
        search(earlier.before).then(
          (next) => show({ ...next, entries: [...(earlier.entries ?? []), ...next.entries] }),
          (error) => show({ ...earlier, error: error.message }),
        ),
      pause,
    );
    return () => {
      current = false;
      clearTimeout(timer);
    };
  }

  const query = JSON.stringify([
    text,
    only,
    everywhere,
    state.erasures,
    state.amendments,
    state.link,
  ]);
  const { entries, shared = [], more, hasMoreShared, error } = found;
  useEffect(() => setWanted(PAGE), [text, only, everywhere]);
  const isReading = more && !error && entries.length < wanted;
  useEffect(() => {
    if (!text.trim() && !only) return found.query ? setFound({}) : undefined;
    if (found.query === query) return isReading ? ask(found, 0) : undefined;
    return ask({}, TYPING_PAUSE_MS);
  }, [query, found, wanted]);

  // What has come since goes on top, and the rest stays where it is.
  const newest = Math.max(...Object.values(state.conversations).map((it) => it.last?.arrival ?? 0));
  useEffect(() => {
    if (found.query !== query) return;
    const add = (latest) =>
      setFound((now) => {
        if (now.query !== query) return now;
        const fresh = latest.entries.filter((it) => it.arrival > (now.entries?.[0]?.arrival ?? 0));
        if (fresh.length === 0) return now;
        const isJoined = fresh.length < latest.entries.length || !latest.more;
        return isJoined
          ? { ...now, entries: [...fresh, ...(now.entries ?? [])] }
          : { ...latest, query };
      });
    api.get("/app/search", terms).then(add, () => {});
  }, [newest, found.query]);

  function showMore() {
    if (!more) {
      setWanted(shared.length + PAGE);
      const show = (fields) =>
        setFound((now) => (now.query === query ? { ...now, ...fields } : now));
      return searchShared(shared.length + PAGE).then(
        (it) => show({ ...it, error: null }),
        (error) => show({ error: error.message }),
      );
    }
    setWanted(entries.length + PAGE);
    setFound({ ...found, error: null });
  }
  const chip = (label, pressed, onClick) =>
    html`<button class="chip" aria-pressed=${pressed} onClick=${onClick}>${label}</button>`;
  const filter = ([kind, label]) =>
    chip(label, only === kind, () => setOnly(only === kind ? null : kind));
  function result(entry) {
    const message = messageOf(entry).id;
    const pick = () =>
      entry.group === group?.id ? onPick(message) : go({ group: entry.group, message });
    const props = { entry, text, everywhere, pick };
    return groupById(entry.group) && html`<${Result} key=${entry.arrival} ...${props} />`;
  }
  function sharedResult({ group, quote: { message, is_outdated } }) {
    const note = [t.handover.title, is_outdated && t.handover.outdated].filter(Boolean).join(". ");
    const props = { entry: { group, what: { shown: message } }, text, everywhere, note };
    return (
      groupById(group) &&
      html`<${Result} key=${message.id} pick=${() => openShared(group, message.id)} ...${props} />`
    );
  }
  return html`
    <${Panel} title=${t.search}>
      <div class="stack padded">
        <input
          type="search"
          dir="auto"
          aria-label=${t.wordsToFind}
          placeholder=${t.wordsToFind}
          autofocus
          value=${text}
          onInput=${(event) => setText(event.target.value)}
        />
        <div class="chips">
          ${group && chip(t.inAllGroups, everywhere, () => setEverywhere(!everywhere))}
          ${Object.entries(t.only).map(filter)}
        </div>
        <${Problem} error=${error} />
        <p class="hint" role="status">
          ${isReading ? t.searching : entries && t.found(entries.length + shared.length, more || hasMoreShared)}
        </p>
      </div>
      <ul>
        ${entries?.map(result)}${shared.map(sharedResult)}
      </ul>
      ${(more || hasMoreShared) && !isReading && html`<div class="stack padded"><button onClick=${showMore}>${t.showOlder}</button></div>`}
    <//>
  `;
}

/** The position that a text names, in any notation. The numbers are strings, since 0 is one too. */
function placeIn(text) {
  const position = parsePosition(text);
  return position && { lat_e7: String(position.lat_e7), lon_e7: String(position.lon_e7) };
}

function excerpt(message, words) {
  const { text } = message.content;
  const [at, end] =
    words.split(/\s+/).reduce((hit, word) => hit ?? whereIn(text, word), null) ?? [];
  if (at === undefined) return gistOf(message);
  const before = `${at > LEAD ? "…" : ""}${text.slice(Math.max(0, at - LEAD), at)}`;
  const part = (text) => html`<${UserText} text=${text} />`;
  // A match in a mention must not break its fence.
  const isInMention = partsOf(text).some((it, n) => n % 2 && it.includes(text.slice(at, end)));
  if (isInMention) return gistOf(message);
  return [
    part(before),
    html`<mark>${text.slice(at, end)}</mark>`,
    part(text.slice(end, end + 200)),
  ];
}

export function Result({ entry, text, everywhere, pick, note }) {
  const group = groupById(entry.group);
  const { sender, content, sent_at_unix_s, after_removal } = messageOf(entry);
  const when = after_removal ? t.fromFormerMember : sentAt(sent_at_unix_s);
  return html`
    <li>
      <button type="button" class="row" onClick=${pick}>
        <span class="lines">
          <small
            ><b>${who(group, sender)}</b> · ${when}${everywhere && ` · ${titleOf(group)}`}</small
          >
          ${note && html`<b class="wraps">${note}</b>`}
          <span class="excerpt" dir="auto"
            >${lead(messageOf(entry), entry.fate)}${excerpt(messageOf(entry), text)}</span
          >
          ${content.text && content.position && html`<small>${placeName(content.position)}</small>`}
        </span>
      </button>
    </li>
  `;
}
