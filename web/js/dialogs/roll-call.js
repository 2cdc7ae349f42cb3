// Whom one of my messages, or an order that I oversee, has reached, and who has acknowledged it. Members are asked only for as
// long as this is on the screen.

import { api, sleep } from "../node/api.js";
import { t } from "../strings/index.js";
import { html, useEffect, useState } from "../ui.js";
import { PeopleList, PersonRow } from "../widgets/people-list.js";
import { isMe, personIn } from "../words/people.js";
import { lastHeard } from "../words/reach.js";
import { openPerson } from "./person.js";

const ASK_EVERY_MS = 1000;

/** The latest answer to a POST that is repeated while the view is in sight. */
export function useAsking(path, pauseMs = ASK_EVERY_MS) {
  const [roll, setRoll] = useState(null);
  useEffect(() => {
    let isOpen = true;
    (async () => {
      for (; isOpen; await sleep(pauseMs))
        if (!document.hidden) await api.post(path).then(setRoll, () => {});
    })();
    return () => (isOpen = false);
  }, [path]);
  return roll;
}

const Meter = ({ label, value, max }) => html`
  <label class="meter"><b>${label}</b><progress value=${value} max=${Math.max(max, 1)} /></label>
`;

export function RollCall({ group, message: { id, content }, note }) {
  const roll = useAsking(`/groups/${group.id}/messages/${id}/roll-call`);
  if (!roll) return null;
  const { reached, missing, without_file, left_out, acknowledged, unable } = roll;
  const awaited = [...roll.awaited, ...(roll.gone ?? [])];
  const [asked, readers] = [
    acknowledged.length + unable.length + awaited.length,
    reached.length + missing.length,
  ];
  const isNamed = (person) => content.mentions.includes(person.id);
  const section = (title, ids, tone) => ({
    title,
    tone,
    people: ids.flatMap((each) => personIn(group, each) ?? []),
    order: (a, b) => isNamed(b) - isNamed(a),
    row: (person) => html`
      <${PersonRow} person=${person} onClick=${() => openPerson(group, person.id)}>
        ${tone && !isMe(person.id) && html`<small class="wraps">${lastHeard(person)}</small>`}
      <//>
    `,
  });
  const deleted = (roll.deleted ?? []).filter(
    (each) => ![...acknowledged, ...unable].includes(each),
  );
  const doubted = roll.doubted ?? [];
  const silent = awaited.filter((each) => !doubted.includes(each));
  const owes = (each) => silent.includes(each) && !deleted.includes(each);
  const isGone = (each) => ![reached, missing, left_out].some((list) => list.includes(each));
  const rest = reached.filter(
    (each) => !owes(each) && ![...acknowledged, ...unable, ...deleted, ...doubted].includes(each),
  );
  const unheard = missing.filter((each) => !without_file.includes(each));
  const sections = [
    section(t.roll.unable, unable, "bad"),
    section(t.roll.doubted, doubted, "bad"),
    section(t.roll.missing, unheard, "bad"),
    section(t.roll.deleted, deleted, "bad"),
    section(t.roll.withoutFile, without_file, "caution"),
    section(t.roll.awaited, reached.filter(owes), "caution"),
    section(t.roll.gone, silent.filter(isGone), "bad"),
    section(t.roll.leftOut, left_out, "caution"),
    section(t.roll.acknowledged, acknowledged),
    section(t.roll.reached, rest),
  ];
  return html`
    ${content.acknowledge && html`<${Meter} label=${t.tally(acknowledged.length, asked)} value=${acknowledged.length} max=${asked} />`}
    <${Meter} label=${t.reached(reached.length, readers)} value=${reached.length} max=${readers} />
    ${missing.length > 0 && html`<p class="hint">${t.asking}</p>`}
    <${PeopleList} sections=${sections} />
    ${note(roll) && html`<p class="hint">${note(roll)}</p>`}
  `;
}
