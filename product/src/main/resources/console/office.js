import { formatSeconds } from "./format.js";

export const TONES_BY_SEVERITY = { ok: "healthy", warning: "behind", critical: "down" };

/** Returns the office's CSS class and a label that says the same without color. */
export function classifyOffice(office, { problems, offices }) {
  const problem = problems.find((candidate) => candidate.office === office.name);
  if (office.database === "down") return { tone: "down", label: "database down" };
  if (office.database === "unresponsive") return { tone: "down", label: "database not responding" };
  if (office.link?.state === "disconnected") return { tone: "down", label: "link down" };
  if (!office.reachable) return { tone: "unknown", label: "unreachable" };
  if (office.bottleneck === "no_response") return { tone: "down", label: "not responding" };
  if (!office.current) return { tone: "unknown", label: "no recent report" };
  if (office.bottleneck === "blocked") return { tone: "down", label: "blocked" };
  if (!office.has_rows) return { tone: "behind", label: "joining" };
  if (office.bottleneck !== "none") {
    const isUplinkStalled = offices.some(({ name, database }) => name === office.uplink && database === "unresponsive");
    return { tone: "behind", label: isUplinkStalled ? `waiting for ${office.uplink}` : "catching up" };
  }
  if (problem) return { tone: TONES_BY_SEVERITY[problem.severity], label: problem.severity };
  if (listBacklogs(office).includes(null)) return { tone: "unknown", label: "backlog unknown" };
  return { tone: "healthy", label: "up to date" };
}

const listBacklogs = ({ apply_backlog_rows, link }) =>
  [apply_backlog_rows, ...(link ? [link.from_parent.backlog_rows, link.to_parent.backlog_rows] : [])];

/** A value that lacks a part is a lower bound, and a lower bound of 0 says nothing. */
function formatBound(offices, value, formatValue) {
  if (!offices.flatMap(listBacklogs).includes(null)) return formatValue(value);
  return value > 0 ? `≥ ${formatValue(value)}` : "unknown";
}

export const formatBacklog = (offices, formatRows) =>
  formatBound(offices, offices.flatMap(listBacklogs).reduce((sum, rows) => sum + (rows ?? 0), 0), formatRows);

export const formatLag = (offices) =>
  formatBound(offices, Math.floor(10 * Math.max(...offices.map((office) => office.lag_seconds ?? 0))) / 10, formatSeconds);

/** An office between this one and the head office is last heard through a child's link, not its own. */
export function formatLastContact(office) {
  const ages = [office.link?.last_contact_seconds, office.current ? null : office.report_age_seconds].filter((age) => age != null);
  return ages.length ? `${formatSeconds(Math.min(...ages))} ago` : "unknown";
}
