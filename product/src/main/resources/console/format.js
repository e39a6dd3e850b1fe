const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];

export const formatCount = (count) => (count == null ? "unknown" : Math.round(count).toLocaleString("en-US"));

export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export const formatCompact = new Intl.NumberFormat("en-US", { notation: "compact" }).format;

export const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");

export const formatSentence = (text) => text.replace(/^./, (letter) => letter.toUpperCase()).replace(/\.?$/, ".");

export const formatTime = (time) => (time ? new Date(time).toLocaleString() : "");

export const formatAge = (epochMillis) => formatSeconds(Math.floor((Date.now() - epochMillis) / 1000)).replace(".0", "");

export function formatBytes(bytes) {
  if (bytes == null) return "unknown";
  const exponent = Math.max(0, BYTE_UNITS.findLastIndex((unit, index) => bytes >= 1000 ** index));
  return `${(bytes / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

export function formatSeconds(seconds) {
  if (seconds == null) return "unknown";
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} d`;
}
