import { callApi } from "./api.js";
import { createElement, createPill, getElement, reportErrors, showMessage, updateChildren } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatIdentifier, formatSeconds } from "./format.js";
import { getSeries } from "./history.js";
import { classifyOffice, formatBacklog, formatLag, formatLastContact } from "./office.js";
import { createPlot } from "./plot.js";

let officeName = null;
let scopesText = "unknown";

/** Scopes change only with a migration, so they are read when a partial office is selected. */
async function loadScopes() {
  const { tables } = await callApi("console/scopes", {}).catch(() => ({}));
  scopesText = tables ? tables.map(({ name, scope }) => `${name} (${scope.join(", ")})`).join(", ") || "no table yet" : "unknown";
}

const formatRows = (rows) => (rows === null ? "unknown" : `${formatCount(rows)} rows`);

const formatVolume = (rows, bytes, unit = "") => (rows === null ? "unknown" : `${formatRows(rows)}${unit}, ${formatBytes(bytes)}${unit}`);

function listLinkFacts(office) {
  const { state, last_error, from_parent, to_parent } = office.link;
  return [
    ["Parent", office.parent],
    office.uplink !== office.parent && ["Uplink", `fallback ${office.uplink}`],
    office.failback_in_seconds !== null && ["Returns in", formatSeconds(office.failback_in_seconds)],
    ...office.fallbacks.map((fallback) => [`Fallback ${fallback.name}`, [fallback.state, fallback.last_error].filter(Boolean).join(": ")]),
    ["Link", state],
    ["Last contact", formatLastContact(office)],
    last_error && ["Last error", last_error],
    ["Backlog from parent", formatVolume(from_parent.backlog_rows, from_parent.backlog_bytes)],
    ["Backlog to parent", formatVolume(to_parent.backlog_rows, to_parent.backlog_bytes)],
    ["Receiving", formatVolume(from_parent.rows_per_second, from_parent.bytes_per_second, "/s")],
    ["Sending", formatVolume(to_parent.rows_per_second, to_parent.bytes_per_second, "/s")],
  ];
}

const listFacts = (office) => [
  ["Last report", office.report_age_seconds === null ? "none" : `${formatSeconds(office.report_age_seconds)} ago`],
  ["Database", office.database],
  office.subscription && ["Subscription", office.subscription.join(", ")],
  office.subscription && ["Applies to", scopesText],
  ...(office.link ? listLinkFacts(office) : []),
  ["To apply", formatRows(office.apply_backlog_rows)],
  ["Bottleneck", formatIdentifier(office.bottleneck)],
  ["Retained WAL", formatBytes(office.health?.retained_wal_bytes)],
  ["Certificate valid for", formatSeconds(office.health?.certificate_seconds_left)],
  ["Release", office.release ?? "unknown"],
].filter(Boolean);

export function renderOffice(office, status, hasLinkControls) {
  const { tone, label } = classifyOffice(office, status);
  const series = getSeries(office.id);
  const createHeading = (title, value) => createElement("h3", {}, title, createElement("span", {}, value));
  if (office.name !== officeName) showMessage("link-message", "");
  if (office.subscription && (office.name !== officeName || scopesText === "unknown")) loadScopes();
  officeName = office.name;
  getElement("link-controls").hidden = !hasLinkControls || !office.link;
  updateChildren(getElement("office-detail"), [
    createElement("h2", { className: "polled" }, office.name, createPill(`${tone} if-current`, label)),
    createElement("dl", {}, ...listFacts(office).flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)])),
    createHeading("Lag", formatLag([office])),
    createPlot(series, "lag", 2, formatSeconds),
    createHeading("Backlog", formatBacklog([office], formatRows)),
    createPlot(series, "rows", 10, formatCompact),
  ]);
}

function changeLink(action, confirmation) {
  return reportErrors("link-message", async () => {
    await callApi("console/link", {
      office: officeName,
      action,
      delay_ms: getElement("link-delay").valueAsNumber,
      bandwidth_mbit: getElement("link-rate").valueAsNumber,
    });
    showMessage("link-message", confirmation);
  });
}

getElement("link-cut").onclick = () => changeLink("CUT", "Cut.");
getElement("link-heal").onclick = () => changeLink("HEAL", "Healed.");
getElement("link-controls").onsubmit = (event) => {
  event.preventDefault();
  changeLink("SLOW", "Slowed.");
};
