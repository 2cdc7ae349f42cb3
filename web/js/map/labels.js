// @ts-check
// Where the labels of a map's spots go, so that none covers another.

/** A label moves down by at most so many rows. Further from its spot it would mislead. */
const MOST_ROWS = 7;

/** @typedef {{ x: number, y: number, width: number }} Label In pixels, where it would be by itself. */

/**
 * For each label, the row below its spot that it goes in, or null if there is no room. `more` counts
 * the labels without room that it stands for. The first in the list keep their places.
 * @type {(labels: Label[], rowHeight: number) => { row: number | null, more: number }[]}
 */
export function arrange(labels, rowHeight) {
  /** @type {(Label & { place: { more: number } })[]} */
  const placed = [];
  /** @type {(label: Label, y: number) => typeof placed[0] | undefined} */
  const inTheWay = ({ x, width }, y) =>
    placed.find((it) => Math.abs(it.y - y) < rowHeight && it.x < x + width && x < it.x + it.width);
  return labels.map((label) => {
    for (let row = 0; row <= MOST_ROWS; row++) {
      const [y, place] = [label.y + row * rowHeight, { row, more: 0 }];
      if (inTheWay(label, y)) continue;
      placed.push({ ...label, y, place });
      return place;
    }
    const other = inTheWay(label, label.y);
    if (other) other.place.more++;
    return { row: null, more: 0 };
  });
}
