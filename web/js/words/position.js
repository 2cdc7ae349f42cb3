// Positions without a map: coordinates to read out over a radio, and the way there.

import { forward, toPoint } from "../../vendor/mgrs/mgrs.js";
import { t } from "../strings/index.js";

const EARTH_RADIUS_M = 6_371_000;
/** The grid's bands of latitude, from 80° S. */
const BANDS = "CDEFGHJKLMNPQRSTUVWX";

const radians = ({ lat_e7, lon_e7 }) => [lat_e7, lon_e7].map((e7) => (e7 / 1e7 / 180) * Math.PI);

export const fromDegrees = (lat, lon) => ({
  lat_e7: Math.round(lat * 1e7),
  lon_e7: Math.round(lon * 1e7),
});

/** One angle: degrees, then perhaps minutes, then perhaps seconds. Only the last has a fraction. */
const ANGLE = String.raw`(-?\d{1,3}(?:[°\s]+\d+(?:['\s]+\d+(?:\.\d+)?['"\s]*|(?:\.\d+)?\s*(?:'\s*)?)|(?:\.\d+)?[°\s]*))`;
/** The letters go after each angle, or before each, or after the longitude alone, or there are none. Spanish has O for west. */
const PAIRS = [
  String.raw`^${ANGLE}(?<ns>[NS])[,;\s]*${ANGLE}(?<ew>[EWO])$`,
  String.raw`^(?<ns>[NS])\s*${ANGLE}[,;\s]*(?<ew>[EWO])\s*${ANGLE}$`,
  String.raw`^(-?\d\d?\.\d+)°?[,;\s]+(\d{1,3}\.\d+)[°\s]*(?<ew>[EWO])$`,
  String.raw`^(?!-?\d+(?:[°'\s]+\d+)*,\S)${ANGLE}[;,]\s*${ANGLE}$`,
  // Both need a fraction, since "29 45.6" is one angle.
  String.raw`^(-?\d{1,3}\.\d+)°?\s+(-?\d{1,3}\.\d+)°?$`,
].map((source) => new RegExp(source));

/** NaN if it has sixty minutes or seconds, or both a minus and a letter that contradicts it. */
function readAngle(text, letter) {
  const [degrees, minutes = 0, seconds = 0] = text.match(/[\d.]+/g).map(Number);
  const [hasMinus, isBelow] = [text.startsWith("-"), /[SWO]/.test(letter ?? "")];
  if (minutes >= 60 || seconds >= 60 || (hasMinus && letter && !isBelow)) return NaN;
  return (hasMinus || isBelow ? -1 : 1) * (degrees + minutes / 60 + seconds / 3600);
}

function readAngles(text) {
  const match = PAIRS.map((pair) => pair.exec(text)).find(Boolean);
  if (!match) return null;
  const [lat, lon] = match.slice(1).filter((part) => /\d/.test(part));
  return [readAngle(lat, match.groups?.ns), readAngle(lon, match.groups?.ew)];
}

const NUMBER = String.raw`([-+]?(?:\d{1,3}(?:\.\d+)?|\.\d+)(?:E[-+]\d+)?)`;
const PRINTED = new RegExp(`^${NUMBER} *[,;] *${NUMBER}$`);

/** A program may print degrees as `.5` or `1e-05`. With no sign after it, an E may be for east. */
const readPrinted = (text) =>
  text.includes(".") || (text.includes("E") && !/^[-+]?\d+,\d/.test(text))
    ? PRINTED.exec(text)?.slice(1).map(Number)
    : null;

/** The middle of the square that a grid reference names, if that is a kilometre wide or less. */
function readGrid(text) {
  const [, zone, band, square, digits] =
    /^(\d\d?)\s*([C-HJ-NP-X])\s*([A-HJ-NP-Z][A-HJ-NP-V])\s*(\d+(?:\s+\d+)?)$/.exec(text) ?? [];
  const [east, north = ""] = digits?.split(/\s+/) ?? [];
  const isEven = north ? east.length === north.length : east?.length % 2 === 0;
  if (!isEven || !/^\d{4,10}$/.test(east + north) || zone < 1 || zone > 60) return null;
  try {
    const [lon, lat] = toPoint(zone + band + square + east + north);
    // The library takes any letters, and a wrong one would put the place hundreds of kilometres off.
    const south = BANDS.indexOf(band) * 8 - 80;
    const isInBand = lat > south - 0.02 && lat < south + (band === "X" ? 12 : 8) + 0.02;
    // Some zones are wider around Norway and Svalbard.
    const isInZone = Math.abs(lon - (zone * 6 - 183)) < ("VX".includes(band) ? 6.1 : 3.1);
    // The middle of a square can lie across the 180th meridian.
    return isInBand && isInZone ? [lat, lon - 360 * Math.sign(lon) * (Math.abs(lon) > 180)] : null;
  } catch {
    return null;
  }
}

/** Where there is no decimal point, a comma between digits is one. In "29,76,5" it could be either. */
function withPoints(text) {
  if (text.includes(".") || (text.match(/\d(?=,\d)/g)?.length === 2 && /,\d+,\d/.test(text)))
    return text;
  return text.replace(/(\d+),(\d+)/g, "$1.$2");
}

/** Notations that have more round their two angles. With `?q=` a link is a search, and its numbers may be anywhere. */
const WRAPPED = [
  /^GEO:(-?[\d.]+),(-?[\d.]+)(?:,-?[\d.]+)?(?:;CRS=WGS84)?(?:;U=[\d.]+)?(?:\?Z=[\d.]+)?$/,
  /^LAT(?:ITUDE?)?\.?[:= ]+([^;]+?)[,; ]+(?:LNG|LON|LONG|LONGITUDE?)\.?[:= ]+([^;]+)$/,
  /^(-?\d\d?[° ]+\d\d?\.\d+)'? +(-?\d{1,3}[° ]+\d\d?\.\d+)'?$/,
  /^(-?\d\d?° ?\d\d?' ?\d\d?(?:\.\d+)?)" *(-?\d{1,3}° ?\d\d?' ?\d\d?(?:\.\d+)?)"$/,
];
const SWAPPED = /^([^A-Z]+[EWO])[,; ]*([^A-Z]+[NS])$/;
const DASHED = /^\d\d?(-\d\d){1,2}(\.\d+)? ?[NS][,; ]*\d{1,3}(-\d\d){1,2}(\.\d+)? ?[EWO]$/;

/** The same position in a notation that `readAngles` knows. */
function reworded(text) {
  const [, lat, lon] = WRAPPED.map((it) => it.exec(text)).find(Boolean) ?? [];
  if (lat) return `${lat}; ${lon}`;
  return DASHED.test(text) ? text.replaceAll("-", " ") : text.replace(SWAPPED, "$2 $1");
}

/** Reads a position in any of the notations, or in degrees, minutes and seconds. Null if it is none. */
export function parsePosition(typed) {
  const plain = typed
    .replace(/[\u200e\u200f\u202a-\u202e\u2066-\u2069\ufeff]/g, "")
    .replace(/\s/g, " ")
    .trim()
    .toUpperCase()
    .replace(/[′’]/g, "'")
    .replace(/[″”]/g, '"')
    .replace(/[º˚]/g, "°")
    .replace(/[\u2010-\u2015−]/g, "-")
    .replace(/^[([{]\s*|\s*[)\]}]$/g, "")
    .replace(/(^|[\s,;])\+(?=\d)/g, "$1");
  const text = reworded(plain);
  const [lat, lon] = readGrid(text) ?? readPrinted(text) ?? readAngles(withPoints(text)) ?? [];
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? fromDegrees(lat, lon) : null;
}

function angles({ lat_e7, lon_e7 }, write) {
  const [north, , east, , south, , west] = t.compass;
  const axis = (e7, plus, minus) => `${write(Math.abs(e7 / 1e7))} ${e7 < 0 ? minus : plus}`;
  return `${axis(lat_e7, north, south)}, ${axis(lon_e7, east, west)}`;
}

/** Each is good to a metre or two. */
export const NOTATIONS = {
  degrees: (position) => angles(position, (degrees) => `${degrees.toFixed(5)}°`),
  minutes: (position) =>
    angles(position, (degrees) => {
      // Rounded first, so that 59.9999 minutes carry into the degrees.
      const thousandths = Math.round(degrees * 60_000);
      const minutes = ((thousandths % 60_000) / 1000).toFixed(3).padStart(6, "0");
      return `${Math.floor(thousandths / 60_000)}° ${minutes}′`;
    }),
  grid(position) {
    const [lat, lon] = [position.lat_e7 / 1e7, position.lon_e7 / 1e7];
    // The grid ends short of the poles.
    if (lat < -80 || lat > 84) return NOTATIONS.degrees(position);
    return forward([lon, lat]).replace(/(..)(\d{5})(\d{5})$/, " $1 $2 $3");
  },
};

export const coordinates = (position, notation) =>
  (NOTATIONS[notation] ?? NOTATIONS.degrees)(position);

/** The great-circle distance and the bearing from true north to set out on: "1.2 km NE (047°)". */
export function wayTo(from, to) {
  const { sin, cos, atan2, hypot, round, PI } = Math;
  const [[lat1, lon1], [lat2, lon2]] = [radians(from), radians(to)];
  // The target as a unit vector in the starting point's own east, north and up.
  const east = cos(lat2) * sin(lon2 - lon1);
  const north = cos(lat1) * sin(lat2) - sin(lat1) * cos(lat2) * cos(lon2 - lon1);
  const up = sin(lat1) * sin(lat2) + cos(lat1) * cos(lat2) * cos(lon2 - lon1);
  const metres = round(atan2(hypot(east, north), up) * EARTH_RADIUS_M);
  if (metres < 10) return t.within(10);
  const bearing = round((atan2(east, north) * 180) / PI + 360) % 360;
  const distance = metres < 1000 ? `${metres} m` : `${(metres / 1000).toFixed(1)} km`;
  return `${distance} ${t.compass[round(bearing / 45) % 8]} (${String(bearing).padStart(3, "0")}°)`;
}
