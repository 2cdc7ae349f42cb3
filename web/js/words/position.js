// Positions without a map: coordinates to read out over a radio, and the way there.

const EARTH_RADIUS_M = 6_371_000;
const POINTS = ["N", "NE", "E", "SE", "S", "SW", "W", "NW"];

const radians = ({ lat_e7, lon_e7 }) => [lat_e7, lon_e7].map((e7) => (e7 / 1e7 / 180) * Math.PI);

export const fromDegrees = (lat, lon) => ({
  lat_e7: Math.round(lat * 1e7),
  lon_e7: Math.round(lon * 1e7),
});

/** Reads "14.5995, -120.98" or "14.5995° N, 120.98° W". Null if it is no place on Earth. */
export function parsePosition(text) {
  const match = /^(-?\d+(?:\.\d+)?)°?\s*([NS])?[,\s]+(-?\d+(?:\.\d+)?)°?\s*([EW])?$/.exec(
    text.trim().toUpperCase(),
  );
  if (!match) return null;
  const lat = match[2] === "S" ? -Math.abs(match[1]) : Number(match[1]);
  const lon = match[4] === "W" ? -Math.abs(match[3]) : Number(match[3]);
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? fromDegrees(lat, lon) : null;
}

export function coordinates({ lat_e7, lon_e7 }) {
  const axis = (e7, plus, minus) => `${Math.abs(e7 / 1e7).toFixed(5)}° ${e7 < 0 ? minus : plus}`;
  return `${axis(lat_e7, "N", "S")}, ${axis(lon_e7, "E", "W")}`;
}

/** The great-circle distance and the bearing from true north to set out on: "1.2 km NE (047°)". */
export function wayTo(from, to) {
  const { sin, cos, atan2, hypot, round, PI } = Math;
  const [[lat1, lon1], [lat2, lon2]] = [radians(from), radians(to)];
  // The target as a unit vector in the starting point's own east, north and up.
  const east = cos(lat2) * sin(lon2 - lon1);
  const north = cos(lat1) * sin(lat2) - sin(lat1) * cos(lat2) * cos(lon2 - lon1);
  const up = sin(lat1) * sin(lat2) + cos(lat1) * cos(lat2) * cos(lon2 - lon1);
  const metres = round(atan2(hypot(east, north), up) * EARTH_RADIUS_M);
  if (metres < 10) return "Within 10 m";
  const bearing = round((atan2(east, north) * 180) / PI + 360) % 360;
  const distance = metres < 1000 ? `${metres} m` : `${(metres / 1000).toFixed(1)} km`;
  return `${distance} ${POINTS[round(bearing / 45) % 8]} (${String(bearing).padStart(3, "0")}°)`;
}
