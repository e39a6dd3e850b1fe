export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

export const formatCompact = new Intl.NumberFormat("en-US", { notation: "compact" }).format;

export const formatBytes = (bytes) =>
  bytes < 1000 ? `${bytes} B` : `${formatCompact(bytes).replace("B", "G").replace(/([A-Z])/, " $1").replace("K", "k")}B`;

export function formatSeconds(seconds) {
  if (seconds == null) return "unknown";
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} d`;
}
