// WGS 84 positions as USNG/MGRS, UTM or degrees. The projection is Krüger's series to third order.

const RADIANS_PER_DEGREE = Math.PI / 180;
const FLATTENING = 1 / 298.257223563;
const N = FLATTENING / (2 - FLATTENING); // The third flattening.
const ECCENTRICITY = Math.sqrt(FLATTENING * (2 - FLATTENING));
const SCALED_RADIUS_M = ((0.9996 * 6378137) / (1 + N)) * (1 + N ** 2 / 4 + N ** 4 / 64);
const SERIES_COEFFICIENTS = [
  N / 2 - (2 * N ** 2) / 3 + (5 * N ** 3) / 16,
  (13 * N ** 2) / 48 - (3 * N ** 3) / 5,
  (61 * N ** 3) / 240,
];
const LETTERS = "ABCDEFGHJKLMNPQRSTUVWXYZ"; // Grid references omit I and O.

export const COORDINATE_FORMATS = { mgrs: "USNG/MGRS", utm: "UTM", degrees: "Degrees", minutes: "Deg. min." };

export function getCoordinateFormat() {
  return localStorage.getItem("coordinateFormat") ?? "mgrs";
}

export function saveCoordinateFormat(format) {
  localStorage.setItem("coordinateFormat", format);
}

function getZone(lat, lon) {
  if (lat >= 56 && lat < 64 && lon >= 3 && lon < 12) return 32; // Southwest Norway.
  if (lat >= 72 && lon >= 0 && lon < 42) return 31 + 2 * Math.floor((lon + 3) / 12); // Svalbard.
  return (Math.floor((lon + 180) / 6) % 60) + 1;
}

/** Return the UTM coordinates, truncated to whole meters as grid references require. */
function projectToUtm(lat, lon) {
  const zone = getZone(lat, lon);
  const meridianOffset = (lon - (zone * 6 - 183)) * RADIANS_PER_DEGREE;
  const sine = Math.sin(lat * RADIANS_PER_DEGREE);
  const conformalTangent = Math.sinh(Math.atanh(sine) - ECCENTRICITY * Math.atanh(ECCENTRICITY * sine));
  const xi = Math.atan2(conformalTangent, Math.cos(meridianOffset));
  const eta = Math.atanh(Math.sin(meridianOffset) / Math.hypot(1, conformalTangent));
  let [x, y] = [eta, xi];
  SERIES_COEFFICIENTS.forEach((coefficient, index) => {
    const harmonic = 2 * (index + 1);
    x += coefficient * Math.cos(harmonic * xi) * Math.sinh(harmonic * eta);
    y += coefficient * Math.sin(harmonic * xi) * Math.cosh(harmonic * eta);
  });
  return {
    zone,
    band: LETTERS[2 + Math.min(Math.floor((lat + 80) / 8), 19)],
    easting: Math.floor(500_000 + SCALED_RADIUS_M * x),
    northing: Math.floor((lat < 0 ? 10_000_000 : 0) + SCALED_RADIUS_M * y),
  };
}

function formatMinutes(degrees, hemispheres) {
  const thousandths = Math.round(Math.abs(degrees) * 60_000);
  const minutes = ((thousandths % 60_000) / 1000).toFixed(3).padStart(6, "0");
  return `${Math.floor(thousandths / 60_000)}° ${minutes}′ ${hemispheres[degrees < 0 ? 1 : 0]}`;
}

/** Return the text of a position. Outside UTM's range of 80° S to 84° N, grid formats give degrees. */
export function formatCoordinates({ lat, lon }, format = getCoordinateFormat()) {
  if (format === "minutes") return `${formatMinutes(lat, "NS")}, ${formatMinutes(lon, "EW")}`;
  if (format === "degrees" || lat < -80 || lat > 84) return `${lat.toFixed(5)}, ${lon.toFixed(5)}`;
  const { zone, band, easting, northing } = projectToUtm(lat, lon);
  if (format === "utm") return `${zone}${band} ${easting}E ${northing}N`;
  const column = LETTERS[((zone - 1) % 3) * 8 + Math.floor(easting / 100_000) - 1];
  const row = LETTERS[(Math.floor(northing / 100_000) + (zone % 2 ? 0 : 5)) % 20];
  const digits = [easting, northing].map((meters) => String(meters % 100_000).padStart(5, "0"));
  return `${zone}${band} ${column}${row} ${digits.join(" ")}`;
}

/** Return the initial great-circle bearing in whole degrees from true north. */
export function computeBearing(from, to) {
  const [fromLat, toLat, lonOffset] = [from.lat, to.lat, to.lon - from.lon].map(
    (angle) => angle * RADIANS_PER_DEGREE,
  );
  const north =
    Math.cos(fromLat) * Math.sin(toLat) - Math.sin(fromLat) * Math.cos(toLat) * Math.cos(lonOffset);
  return (
    Math.round(Math.atan2(Math.sin(lonOffset) * Math.cos(toLat), north) / RADIANS_PER_DEGREE + 360) % 360
  );
}
