// @ts-check
// The mesh's health: who needs attention, and then everyone by site. Members are asked only while it is on the screen.

import { api } from "../node/api.js";
import { useAnswer } from "../node/hooks.js";
import { closeDialog, go, state } from "../state.js";
import { locale, t } from "../strings/index.js";
import { html, useEffect, useState } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { Panel } from "../widgets/panel.js";
import { PeopleList } from "../widgets/people-list.js";
import { isMe, labelOf } from "../words/people.js";
import { ago, isolated, number } from "../words/text.js";
import { roughly } from "./warnings.js";

const LOOK_EVERY_MS = 2000;
/** Clocks that differ by less are said to agree. */
const SAME_CLOCK_S = 90;
/** With these concerns no message gets through. */
const GRAVE = ["other_wire", "two_devices", "silent", "never_seen"];

/**
 * @typedef {{ age_s: number, site: string | null, clock_ahead_s: number, spare_mb: number | null, version: string }} Report
 * @typedef {object} Member
 * @property {string} id
 * @property {string} name
 * @property {string[]} concerns
 * @property {boolean} is_in_reach
 * @property {number | null} heard_s_ago
 * @property {{ age_s: number, is_relayed: boolean, round_trip_ms: number | null } | null} link
 * @property {Report | null} report
 * @typedef {{ members: Member[], to_ask: number }} Health The answer of `/v1/health`.
 */

/** @param {{ group?: { id: string } }} props */
export const HealthRow = ({ group }) =>
  html`<button
    class="row"
    onClick=${() => (closeDialog(), go({ group: group?.id, panel: "health" }))}
  >
    <${Icon} name="pulse" />${t.health.title}
  </button>`;

/**
 * An answer that can't be renewed is dropped, since its ages would be wrong.
 * @param {string} path
 * @returns {{ health?: Health, error?: string }}
 */
function useHealth(path) {
  const [answer, setAnswer] = useState({});
  useEffect(() => {
    let isWaiting = false;
    async function look() {
      // A slow answer is waited for. One that is stuck takes the last with it.
      if (document.hidden || (isWaiting && state.link !== "up")) setAnswer({});
      if (isWaiting || document.hidden) return;
      isWaiting = true;
      await api.get(path).then(
        (/** @type {Health} */ health) => setAnswer({ health }),
        (/** @type {Error} */ { message }) => setAnswer({ error: message }),
      );
      isWaiting = false;
    }
    look();
    const timer = setInterval(look, LOOK_EVERY_MS);
    return () => clearInterval(timer);
  }, [path]);
  return answer;
}

/** @param {{ group?: { id: string } }} props */
export function HealthPanel({ group }) {
  const { health, error } = useHealth(group ? `/health?group=${group.id}` : "/health");
  const [chosen, choose] = useState(null);
  const members = health?.members ?? [];
  /** @param {string} concern */
  const having = (concern) => members.filter((it) => it.concerns.includes(concern));
  const concerns = Object.keys(t.health.concerns).filter((it) => having(it).length > 0);
  const only = concerns.includes(chosen) && chosen;
  /** @param {string} concern */
  const tile = (concern) =>
    html`<button
      key=${concern}
      class=${toneOf(concern)}
      aria-pressed=${concern === only}
      onClick=${() => choose(concern === only ? null : concern)}
    >
      <b>${number(having(concern).length)}</b> ${nameOf(concern)}
    </button>`;
  return html`<${Panel} title=${t.health.title}>
    <div class="health">
      <div class="stack padded">
        <${Problem} error=${error} />
        ${health && html`<${Headline} ...${health} />`}
        ${concerns.length > 0 && html`<div class="tiles">${concerns.map(tile)}</div>`}
        ${only && html`<p class="hint">${Object(t.health.advice)[only]}</p>`}
        ${!group && html`<${AwaitedGroups} />`}
      </div>
      <${PeopleList} sections=${only ? bySite(having(only)) : overview(members)} />
      <p class="hint padded" tabindex="0">${t.health.note}</p>
    </div>
  <//>`;
}

/** @param {Health} health */
function Headline({ members, to_ask }) {
  const present = members.filter((it) => it.is_in_reach);
  const oldest = Math.max(0, ...present.map((it) => it.heard_s_ago ?? 0));
  const isWell =
    present.length === members.length && members.every((it) => !it.concerns.length && it.report);
  return html`<p class="lines">
    <b class="wraps">${t.health.inReach(number(present.length), number(members.length))}</b>
    <small class="wraps">
      ${t.health.asOf(ago(oldest * 1000))}${" "}
      ${to_ask > 0 ? t.health.asking(number(to_ask)) : isWell && t.health.allWell}
    </small>
  </p>`;
}

/** Without its founder a kit's group never comes, so its members are in no list. */
function AwaitedGroups() {
  /** @type {{ name: string, founder: string | null }[]} */
  const groups = useAnswer("/me/awaited", state.groups.length) ?? [];
  return groups.map(
    ({ name, founder }) =>
      html`<p class="strip">
        ${founder ? t.health.awaitsFounder(isolated(name), isolated(founder)) : t.health.awaitsMember(isolated(name))}
      </p>`,
  );
}

/** @param {string} concern */
const nameOf = (concern) => Object(t.health.concerns)[concern];
/** @param {string} concern */
const toneOf = (concern) => (GRAVE.includes(concern) ? "bad" : "caution");

/** @param {Member[]} members */
function overview(members) {
  /** @param {Member} member */
  const rank = ({ concerns }) => Object.keys(t.health.concerns).indexOf(concerns[0]);
  /** @type {(a: Member, b: Member) => number} */
  const order = (a, b) => rank(a) - rank(b);
  const people = members.filter((it) => it.concerns.length > 0);
  /** @param {Member} member */
  const withSite = (member) => row(member, member.report?.site);
  return [
    { title: t.health.attention, tone: "bad", people, order, row: withSite },
    ...bySite(members.filter((it) => it.concerns.length === 0)),
  ];
}

/** @param {Member[]} members */
function bySite(members) {
  /** @param {Member} member */
  const siteOf = ({ report }) => report?.site ?? "";
  const sites = [...new Set(members.map(siteOf))];
  sites.sort((a, b) => Number(!a) - Number(!b) || a.localeCompare(b, locale, { numeric: true }));
  return sites.map((site) => ({
    title: site ? isolated(site) : t.health.noSite,
    people: members.filter((it) => siteOf(it) === site),
    row,
  }));
}

/**
 * @param {Member} member
 * @param {string | null} [site]
 */
function row(member, site) {
  const { id, concerns, is_in_reach, report } = member;
  const presence = is_in_reach ? "in" : GRAVE.includes(concerns[0]) ? "out" : "unknown";
  return html`<div class="lines padded">
    <b>${isMe(id) ? t.nameIsMine(labelOf(member)) : labelOf(member)}</b>
    ${
      concerns.length > 0 &&
      html`<small class="wraps">
        ${concerns.map((it) => html`<span class="concern ${toneOf(it)}">${nameOf(it)}</span>${" "}`)}
        ${site && isolated(site)}
      </small>`
    }
    ${!isMe(id) && html`<small class="heard wraps ${presence}">${contact(member)}</small>`}
    ${report && html`<small class="wraps">${said(report)}</small>`}
  </div>`;
}

/** @param {Member} member */
function contact({ heard_s_ago, link }) {
  if (heard_s_ago === null) return t.notHeard;
  const heard = t.heard(ago(heard_s_ago * 1000));
  if (!link) return heard;
  const way = [
    link.is_relayed ? t.health.relayed : t.health.direct,
    link.round_trip_ms !== null && `${number(link.round_trip_ms)}\u00a0ms`,
    link.age_s !== heard_s_ago && ago(link.age_s * 1000),
  ];
  return `${heard} · ${way.filter(Boolean).join(", ")}`;
}

/** @param {Report} report */
function said({ age_s, clock_ahead_s, spare_mb, version }) {
  const off = Math.abs(clock_ahead_s);
  const wrong = clock_ahead_s > 0 ? t.health.clockAhead : t.health.clockBehind;
  /** @param {number} mb */
  const size = (mb) =>
    mb < 2000 ? `${number(mb)}\u00a0MB` : `${number(Math.floor(mb / 1000))}\u00a0GB`;
  return [
    off < SAME_CLOCK_S ? t.health.clockAgrees : wrong(roughly(off)),
    spare_mb === null ? t.health.diskUnknown : t.health.spare(size(spare_mb)),
    `v${isolated(version)}`,
    ago(age_s * 1000),
  ].join(" · ");
}
