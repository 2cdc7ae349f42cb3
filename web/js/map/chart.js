// @ts-check
// The drawing of a map: the device's offline tiles or else a grid, and the spots on that. It is loaded when first shown.

import { hasOwnNode, request } from "../node/api.js";
import { keepMap, keptMap } from "../own/map-file.js";
import { language, t } from "../strings/index.js";
import { arrange } from "./labels.js";

/** @type {any} */
const page = globalThis;
// Leaflet writes these as markup: a test of the browser, an emptying, and its scale. Nothing else gets through.
page.trustedTypes?.createPolicy("default", {
  createHTML: (/** @type {string} */ text) => (/^(<svg\/>|[\d.]+ k?m|)$/.test(text) ? text : null),
});
/** @type {(name: string) => Promise<any>} */
const library = (name) => import(`../../vendor/${name}/${name}.js`);
const [, { pmtiles }, { protomapsL }] = await Promise.all(
  ["leaflet", "pmtiles", "protomaps-leaflet"].map(library),
);
const { L } = page;

const ZOOMS = { street: 15, most: 19, deepest: 23 };
/** The lines of the grid are at least this far apart, in pixels. */
const GRID_GAP = 70;
const GRID_STEPS = [1e-4, 1e-3, 0.01, 0.1, 1, 10].flatMap((it) => [it, 2 * it, 5 * it]);
/** The height of a spot's label, in pixels. */
const LABEL_ROW = 19;
/** These kinds lie on top, and their labels are the last to give way. */
const PRESSING = ["hazard", "casualty", "sos"];
const VECTOR_TILES = 1;
/** The layers that are drawn. Other makers' maps share a few of the names, but not `roads`. */
const LAYERS = /^(boundaries|buildings|earth|landcover|landuse|places|pois|roads|water)$/;

/** @typedef {{ lat_e7: number, lon_e7: number }} Position */
/** @typedef {{ key: string, position: Position, label: string, kind: string }} Spot */

/**
 * On that side of the date line which is nearer to a longitude.
 * @type {(position: Position, near: number) => number[]}
 */
const degrees = ({ lat_e7, lon_e7 }, near) => [
  lat_e7 / 1e7,
  lon_e7 / 1e7 + 360 * Math.round((near - lon_e7 / 1e7) / 360),
];

/** @param {Blob | null} blob A map's file, unless the node has it. */
function tilesIn(blob) {
  /** @type {(offset: number, length: number) => Promise<{ data: ArrayBuffer }>} */
  async function getBytes(offset, length) {
    const part =
      blob?.slice(offset, offset + length) ??
      (await request("GET", `/map/bytes?offset=${offset}&length=${length}`));
    return { data: await part.arrayBuffer() };
  }
  return new pmtiles.PMTiles({ getBytes, getKey: () => "map" });
}

/**
 * Makes a file this phone's map, if it is whole and can be drawn.
 * @param {Blob} file
 */
export async function loadMap(file) {
  const tiles = tilesIn(file);
  const [header, metadata] = await Promise.all([tiles.getHeader(), tiles.getMetadata()]).catch(
    () => [{}],
  );
  if (!(header.tileDataOffset + header.tileDataLength <= file.size))
    throw new Error(t.map.notTiles);
  /** @type {string[]} */
  const layers = (metadata.vector_layers ?? []).map((/** @type {{ id: string }} */ it) => it.id);
  const isOurs = layers.includes("roads") || layers.every((it) => LAYERS.test(it));
  const isOfAKnownKind = [1, 2, 3, 4].includes(header.tileType) && header.tileCompression <= 2;
  if (!isOurs || !isOfAKnownKind || header.minZoom > ZOOMS.deepest) throw new Error(t.map.notDrawn);
  await keepMap(file).catch(() => Promise.reject(new Error(t.errors.disk_full)));
}

export class Chart {
  /** @type {Map<string, any>} */
  pins = new Map();
  hasAimed = false;
  /** Whether the user has moved it. */
  isMoved = false;
  /** What it was last aimed at. @type {Position[]} */
  targets = [];
  /** The offline map has nothing for a wider view. */
  leastZoom = 0;
  isGone = false;

  /** @param {HTMLElement} box */
  constructor(box) {
    const options = {
      zoomControl: false,
      attributionControl: false,
      minZoom: 1,
      maxZoom: ZOOMS.most,
    };
    // An animation that outlasts the panel would throw.
    this.map = L.map(box, { ...options, zoomAnimation: false, worldCopyJump: true }).setView(
      [20, 0],
      1,
    );
    L.control.scale({ imperial: false }).addTo(this.map);
    this.grid = L.layerGroup().addTo(this.map);
    this.map.on("dragstart", () => (this.isMoved = true));
    box.addEventListener("keydown", ({ key }) => (this.isMoved ||= key.startsWith("Arrow")));
    this.map.on("moveend", () => (this.drawGrid(), this.arrangeLabels()));
    this.watcher = new ResizeObserver(() => this.map.invalidateSize());
    this.watcher.observe(box);
    this.drawGrid();
  }

  /** Adds the offline map, if there is one, and resolves to whom it credits. */
  async addTiles() {
    const file = tilesIn(hasOwnNode ? await keptMap() : null);
    const [header, { attribution = "" }] = await Promise.all([
      file.getHeader(),
      file.getMetadata(),
    ]);
    if (this.isGone) return "";
    const east = header.maxLon + (header.maxLon < header.minLon ? 360 : 0);
    const bounds = [
      [header.minLat, header.minLon],
      [header.maxLat, east],
    ];
    const isVector = header.tileType === VECTOR_TILES;
    // Vectors are drawn from the zoom before.
    this.leastZoom = header.minZoom + Number(isVector);
    const maxZoom = Math.max(ZOOMS.most, this.leastZoom, Math.min(header.maxZoom, ZOOMS.deepest));
    this.map.setMaxZoom(maxZoom);
    // Leaflet holds a layer to its bounds before it wraps round the date line.
    const isAtDateLine = header.minLon <= -180 || east >= 180;
    const limits = { minZoom: this.leastZoom, maxZoom, bounds: isAtDateLine ? undefined : bounds };
    const layer = isVector
      ? protomapsL.leafletLayer({
          url: file,
          flavor: "light",
          lang: language,
          maxDataZoom: header.maxZoom,
          // It waits this long for each tile from the middle, counted the long way round the world.
          tileDelay: Number.MIN_VALUE,
          ...limits,
        })
      : pmtiles.leafletRasterLayer(file, { maxNativeZoom: header.maxZoom, ...limits });
    if (this.hasAimed) this.leastZoom > ZOOMS.street && this.aim(this.targets);
    else if (this.map.getBoundsZoom(bounds) >= this.leastZoom) this.map.fitBounds(bounds);
    else this.map.setView([header.centerLat, header.centerLon], this.leastZoom);
    layer.addTo(this.map);
    const credit = String(attribution)
      .replace(/<[^>]*>/g, "")
      .replaceAll("&copy;", "©");
    return header.minZoom > 0 ? `${t.map.onlyClose} ${credit}` : credit;
  }

  /** @param {Spot[]} spots */
  show(spots) {
    if (!this.hasAimed && spots.length > 0) this.aim(spots.map((it) => it.position));
    const gone = new Map(this.pins);
    for (const { key, position, label, kind } of spots) {
      if (!gone.delete(key)) {
        const icon = L.divIcon({
          html: document.createElement("span"),
          className: "spot",
          iconSize: [16, 16],
        });
        this.pins.set(
          key,
          L.marker([0, 0], { icon, interactive: false, keyboard: false }).addTo(this.map),
        );
      }
      const element = this.pins
        .get(key)
        .setLatLng(degrees(position, this.map.getCenter().lng))
        .getElement();
      [element.dataset.kind, element.firstChild.textContent] = [kind, label];
    }
    gone.forEach((pin, key) => (pin.remove(), this.pins.delete(key)));
    this.arrangeLabels();
  }

  arrangeLabels() {
    /** @type {(pin: any) => number} */
    const rank = (pin) => PRESSING.indexOf(pin.getElement().dataset.kind) + 1;
    const view = this.map.getBounds();
    const pins = [...this.pins.values()].filter((it) => view.contains(it.getLatLng()));
    pins.sort((a, b) => rank(b) - rank(a));
    const labels = pins.map((pin) => ({
      ...this.map.latLngToContainerPoint(pin.getLatLng()),
      width: pin.getElement().firstChild.offsetWidth,
    }));
    arrange(labels, LABEL_ROW).forEach(({ row, more }, n) => {
      const { dataset, style } = pins[n].getElement().firstChild;
      pins[n].setZIndexOffset(rank(pins[n]) * LABEL_ROW);
      style.visibility = row === null ? "hidden" : "";
      style.marginTop = `${(row ?? 0) * LABEL_ROW}px`;
      dataset.more = more > 0 ? `+${more} ` : "";
    });
  }

  /** The place in its middle, or null if nothing and nobody has chosen that. */
  middle() {
    return this.hasAimed || this.isMoved ? this.map.getCenter().wrap() : null;
  }

  /** @param {Position[]} positions */
  aim(positions) {
    [this.hasAimed, this.targets] = [true, positions];
    this.map.fitBounds(
      positions.map((it) => degrees(it, positions[0].lon_e7 / 1e7)),
      {
        maxZoom: Math.max(ZOOMS.street, this.leastZoom),
        padding: [50, 50],
        animate: false,
      },
    );
  }

  drawGrid() {
    const [view, grid] = [this.map.getBounds(), this.grid.clearLayers()];
    const [west, south, east, north] = [
      view.getWest(),
      view.getSouth(),
      view.getEast(),
      view.getNorth(),
    ];
    const least = ((east - west) * GRID_GAP) / this.map.getSize().x;
    const step = GRID_STEPS.find((it) => it >= least) ?? 90;
    /** @type {(from: number, to: number, ends: (at: number) => number[][]) => void} */
    function rule(from, to, ends) {
      for (let count = Math.ceil(from / step); count * step < to; count++) {
        const at = Number((count * step).toFixed(4));
        const textContent = `${Number(L.Util.wrapNum(at, [-180, 180], true).toFixed(4))}°`;
        const html = Object.assign(document.createElement("span"), { textContent });
        const icon = L.divIcon({ html, className: "degrees", iconSize: [0, 0] });
        L.polyline(ends(at), { className: "rule", interactive: false }).addTo(grid);
        L.marker(ends(at)[0], { icon, interactive: false, keyboard: false }).addTo(grid);
      }
    }
    rule(west, east, (at) => [
      [north, at],
      [south, at],
    ]);
    rule(south, north, (at) => [
      [at, west],
      [at, east],
    ]);
  }

  remove() {
    this.isGone = true;
    this.watcher.disconnect();
    this.map.remove();
  }
}
