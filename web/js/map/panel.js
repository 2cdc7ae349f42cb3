// @ts-check
// A group's map: where its members last were and its markers, drawn and as lists.

import { openTypedPosition } from "../dialogs/position.js";
import { hasOwnNode, request } from "../node/api.js";
import { saveFile } from "../node/commands.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { FileButton } from "../widgets/file-button.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { Panel } from "../widgets/panel.js";
import { placeName } from "../words/entries.js";
import { isSamePlace } from "../words/here.js";
import { mayWrite, othersIn } from "../words/network.js";
import { faceOf, isMe, nameOf, who } from "../words/people.js";
import { fromDegrees } from "../words/position.js";
import { ago, sentAt } from "../words/text.js";
import { openMarker, openShift, openUnmark } from "./dialogs.js";
import {
  isLocating,
  locateByBrowser,
  locateByHand,
  shareIn,
  sharing,
  stopSharing,
} from "./sharing.js";

/** No event tells of a new location. */
const LOOK_EVERY_MS = 3000;
/** A location that is older is drawn faint. */
const STALE_S = 900;
const LABEL_LENGTH = 80;

/** @typedef {{ id: string }} Group */
/** @typedef {import("./chart.js").Spot & { name: string, note: string, marker?: any, isUnsent?: boolean }} Row */

/**
 * The members, with the user at the position that they have typed if the group has yet to be told that.
 * @type {(group: Group, members: any[]) => any[]}
 */
function withUnsent(group, members) {
  const location = shareIn(group)?.location;
  const sent = members.find((it) => isMe(it.person))?.location.position;
  const isTyped = location && typeof location.accuracy_m !== "number";
  if (!isTyped || isSamePlace(Object(location.position), sent)) return members;
  const own = { person: Object(state.me).id, location, age_s: 0, isUnsent: true };
  return [...members.filter((it) => !isMe(it.person)), own];
}

/** @type {(group: Group, map: { members: any[], markers: any[] }, waited_s: number) => Row[][]} */
function rowsOf(group, { members, markers }, waited_s) {
  const people = withUnsent(group, members).map(({ person, location, age_s, isUnsent }) => {
    const { position, accuracy_m } = location;
    const name = who(group, person);
    const age = isUnsent ? t.map.notSentYet : ago((age_s + waited_s) * 1000);
    const note = accuracy_m ? `${age} · ±${accuracy_m} m` : age;
    return {
      key: person,
      isUnsent,
      position,
      name,
      note,
      label: `${name} · ${age}`,
      kind: age_s + waited_s > STALE_S ? "stale" : "member",
    };
  });
  const places = markers.map((marker) => {
    const { id, position, symbol, text, by, sent_at_unix_s } = marker;
    const label = [...text].slice(0, LABEL_LENGTH).join("") || t.map.symbols[symbol];
    const name = marker.is_unconfirmed ? `${t.fates.unknown}: ${label}` : label;
    const note = [t.map.symbols[symbol], nameOf(group, by), sentAt(sent_at_unix_s)].join(" · ");
    return { key: id, position, name, note, label: name, kind: symbol, marker };
  });
  return [people.sort((a, b) => a.name.localeCompare(b.name)), places.reverse()];
}

/** @type {(group: Group, calls: any[], waited_s: number) => Row[]} */
function callsOf(group, calls, waited_s) {
  return calls.flatMap(({ sos, located, is_unconfirmed }) => {
    if (!located) return [];
    const { position, accuracy_m } = located.location;
    const age = ago((located.age_s + waited_s) * 1000);
    const name = `${is_unconfirmed ? `${t.fates.unknown}: ` : ""}SOS ${nameOf(group, sos.caller)}`;
    const note = accuracy_m ? `${age} · ±${accuracy_m} m` : age;
    return { key: sos.id, position, name, note, label: `${name} · ${age}`, kind: "sos" };
  });
}

/**
 * The pin for a message's position that the user has asked to see, unless a marker is there.
 * @type {(places: Row[]) => import("./chart.js").Spot[]}
 */
function askedFor(places) {
  const position = state.route.spot;
  if (!position || places.some((it) => placeName(it.position) === placeName(position))) return [];
  return [{ key: "asked", position, label: placeName(position), kind: "place" }];
}

/** @type {(box: { current: HTMLElement }, mapsLoaded: number) => { chart: any, credit: string }} */
function useChart(box, mapsLoaded) {
  const [[chart, setChart], [credit, setCredit]] = [useState(null), useState("")];
  useEffect(() => {
    const element = box.current;
    const made = import("./chart.js").then(({ Chart }) => {
      const chart = new Chart(element);
      setChart(chart);
      chart
        .addTiles()
        .then(setCredit, (error) =>
          setCredit(error.code === "no_map" ? t.map.noTiles : t.map.badTiles),
        );
      return chart;
    });
    // Its scripts come from the node, which may be away.
    made.catch(() => setCredit(t.map.notLoaded));
    return () => made.then((it) => it.remove(), Boolean);
  }, [mapsLoaded]);
  useEffect(() => void (state.route.spot && chart?.aim([state.route.spot])), [chart, state.route]);
  return { chart, credit };
}

/** @param {{ group: Group, onPick: (message: string) => void }} props */
export function MapPanel({ group, onPick }) {
  const [box, [tick, setTick], { run, error }] = [useRef(), useState(0), useCommand()];
  useEffect(() => {
    const timer = setInterval(() => setTick(performance.now()), LOOK_EVERY_MS);
    return () => clearInterval(timer);
  }, []);
  const [mapsLoaded, setMapsLoaded] = useState(0);
  const map = useAnswer(`/groups/${group.id}/map`, tick);
  // The last answer stays while the node gives none, and what it says goes on ageing.
  const answered = useRef({});
  if (answered.current.map !== map) answered.current = { map, at: Date.now() };
  const waited_s = Math.max(0, Date.now() - answered.current.at) / 1000;
  const [{ chart, credit }, [people, places]] = [
    useChart(box, mapsLoaded),
    rowsOf(group, map ?? { members: [], markers: [] }, waited_s),
  ];
  const calls = callsOf(group, map?.sos ?? [], waited_s);
  const all = [...people, ...places, ...calls];
  useEffect(
    () => chart?.show([...all, ...askedFor([...places, ...calls])]),
    [chart, map, tick, state.route, sharing.shares],
  );
  function mark() {
    const middle = chart.middle();
    openMarker(group, middle && fromDegrees(middle.lat, middle.lng));
  }
  /** @param {File} file */
  const load = (file) =>
    run(async () => {
      await (await import("./chart.js")).loadMap(file);
      setMapsLoaded(mapsLoaded + 1);
    });
  /** @param {string} format */
  async function save(format) {
    const response = await request("GET", `/groups/${group.id}/map/export?format=${format}`);
    saveFile(
      new Blob([await response.blob()], { type: "application/octet-stream" }),
      `${faceOf(group).name}.${format}`,
    );
  }
  /** @param {Row} row */
  const line = ({ key, name, note, position, marker }) =>
    html`<li key=${key} class="beside">
      <button class="row" onClick=${() => (chart?.aim([position]), box.current.scrollIntoView())}>
        <span class="lines"
          ><b dir="auto">${name}</b
          ><small class="wraps">${placeName(position)} · ${note}</small></span
        >
      </button>
      ${marker && html`<${IconButton} icon="chat" label=${t.map.showMessage} onClick=${() => onPick(marker.id)} />`}
      ${marker && mayWrite(group) && html`<${IconButton} icon="bin" label=${t.map.takeOff} onClick=${() => openUnmark(group, marker)} />`}
    </li>`;
  /** @type {(title: string, rows: Row[]) => unknown} */
  const list = (title, rows) =>
    rows.length > 0 &&
    html`<div role="group" aria-label=${title}>
      <h3 class="caption">${title}</h3>
      <ul>
        ${rows.map(line)}
      </ul>
    </div>`;
  return html`<${Panel} title=${t.map.title}>
    <div class="chart">
      <div ref=${box} role="img" aria-label=${t.map.drawing} />
      <div class="zoom">
        ${all.length > 0 && html`<button aria-label=${t.map.showAll} onClick=${() => chart?.aim(all.map((it) => it.position))}><${Icon} name="map" /></button>`}
        <button aria-label=${t.map.zoomIn} onClick=${() => chart?.map.zoomIn()}>+</button>
        <button aria-label=${t.map.zoomOut} onClick=${() => chart?.map.zoomOut()}>−</button>
      </div>
    </div>
    <div class="stack padded">
      <p class="hint">${credit}</p>
      ${hasOwnNode && html`<${FileButton} label=${t.map.loadTiles} onFile=${load} />`}
      ${mayWrite(group) && html`<button disabled=${!chart} onClick=${mark}><${Icon} name="pin" />${t.map.mark}</button><${Sharing} group=${group} own=${people.find((it) => isMe(it.key))} />`}
    </div>
    ${list(t.sos.all, calls)} ${list(t.map.members, people)} ${list(t.map.markers, places)}
    <${Problem} error=${error} />
    <div class="buttons even padded">
      ${["gpx", "kml"].map((it) => html`<button onClick=${() => run(() => save(it))}><${Icon} name="download" />${it.toUpperCase()}</button>`)}
    </div>
  <//>`;
}

/** @param {{ group: Group, own?: Row }} props */
function Sharing({ group, own }) {
  const { run, busy, error } = useCommand();
  if (!shareIn(group))
    return html`<button onClick=${() => openShift(group)}>${t.map.share}</button>
      ${own && html`<button disabled=${busy} onClick=${() => run(() => stopSharing(group))}>${t.map.hide}</button>`}
      <${Problem} error=${error} />`;
  return html`
    <${SharingNote} group=${group} />
    ${own?.isUnsent && html`<b role="status">${t.map.typedWaits}</b>`}
    <${Problem} error=${error ?? (isLocating() && sharing.hasFailed && t.map.noLocation)} />
    ${!isLocating() && html`<button onClick=${locateByBrowser}>${t.useGps}</button>`}
    <div class="buttons even">
      <button onClick=${() => openTypedPosition(locateByHand)}>${t.map.type}</button>
      <button disabled=${busy} onClick=${() => run(() => stopSharing(group))}>${t.map.stop}</button>
    </div>
  `;
}

/** @param {{ group: Group }} props */
export function SharingNote({ group }) {
  const share = shareIn(group);
  const isHeard = othersIn(group).some((/** @type {{ in_reach: boolean }} */ it) => it.in_reach);
  const isSeen = state.link === "up" && isHeard && share?.location;
  const words = isSeen ? t.map.sharingUntil : t.map.notSeenUntil;
  return (
    share &&
    html`<p class="keeping">
      <${Icon} name="pin" />${words(sentAt(Date.now() / 1000 + share.left_s))}
    </p>`
  );
}
