// The epoch tree, highest epoch first, with a lane for each branch. The demo draws it too.

import { t } from "../strings/index.js";
import { classes, html } from "../ui.js";

const ROW_PX = 44;
const LANE_PX = 20;
/** A storm can have sixty rivals. Those beyond this many lanes share the last. */
const MOST_LANES = 6;

/** The winner rule's order, best first. */
export const byRank = (a, b) => b.height - a.height || (b.hash > a.hash) - (b.hash < a.hash);

/** Gives each epoch a row and a lane. A branch keeps its lane until it meets its parent's. */
function layOut(epochs) {
  /** For each lane, the hash of the epoch that it is on its way down to. */
  const awaited = [];
  return epochs.map((epoch, row) => {
    const meeting = awaited.flatMap((hash, lane) => (hash === epoch.id.hash ? [lane] : []));
    const lane = meeting[0] ?? [...awaited, null].indexOf(null);
    for (const ended of meeting) awaited[ended] = null;
    awaited[lane] = epoch.parent;
    const x = (Math.min(lane, MOST_LANES - 1) + 0.5) * LANE_PX;
    return { ...epoch, x, y: (row + 0.5) * ROW_PX, isHead: meeting.length === 0 };
  });
}

/** Down the child's lane, then over to the parent's; or off the bottom if that isn't shown. */
function edge(child, parent, bottom) {
  if (!parent) return `M${child.x} ${child.y}V${bottom}`;
  const [top, middle] = [parent.y - ROW_PX, parent.y - ROW_PX / 2];
  const bend = `C${child.x} ${middle} ${parent.x} ${middle} ${parent.x} ${parent.y}`;
  return `M${child.x} ${child.y}V${top}${bend}`;
}

/**
 * Draws the `most` highest epochs. `live(epoch)` says whether its branch is in use, and
 * `tag(epoch)` gives its label, if it has one.
 */
export function EpochTree({ epochs, most, nameOf, live, tag }) {
  const rows = layOut(
    epochs
      .slice()
      .sort((a, b) => byRank(a.id, b.id))
      .slice(0, most),
  );
  const byHash = new Map(rows.map((row) => [row.id.hash, row]));
  const width = Math.max(LANE_PX, ...rows.map(({ x }) => x)) + LANE_PX / 2;
  const height = rows.length * ROW_PX;
  // Live branches are drawn last, so that they lie on top.
  const drawn = rows.slice().sort((a, b) => live(a) - live(b));
  const line = (row) =>
    html`<path
      class=${classes({ live: live(row) })}
      d=${edge(row, byHash.get(row.parent), height)}
    />`;
  const dot = (row) =>
    html`<circle
      class=${classes({ live: live(row), head: row.isHead })}
      cx=${row.x}
      cy=${row.y}
      r=${row.isHead ? 6 : 4}
    />`;
  return html`
    <div class="epoch-tree">
      <svg width=${width} height=${height} aria-hidden="true">
        ${drawn.filter((row) => row.parent).map(line)}${drawn.map(dot)}
      </svg>
      <ol aria-label=${t.technical.epochList}>
        ${rows.map(
          (row) => html`
            <li key=${row.id.hash} class=${classes({ live: live(row) })}>
              <span class="lines">
                <b>${t.technical.epoch(row.id.height)}</b>
                <small
                  ><code>${row.id.hash.slice(0, 6)}</code>
                  ${t.technical.by(nameOf(row.author))}</small
                >
              </span>
              ${tag(row) && html`<span class="tag">${tag(row)}</span>`}
            </li>
          `,
        )}
      </ol>
    </div>
  `;
}
