import { callApi } from "./api.js";
import { createElement, createNote, getElement, reportErrors, showMessage } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatSeconds } from "./format.js";
import { getPeakBacklog, getSeries } from "./history.js";
import { createPlot } from "./plot.js";
import { classifyOffice, countBacklogRows, renderTree } from "./tree.js";

const TONES_BY_SEVERITY = { ok: "healthy", warning: "behind", critical: "down" };
const BOTTLENECK_LABELS = { none: "none", link_down: "link down", network: "network", apply: "apply", blocked: "blocked lane" };
let selectedName = null;

export function renderOverview(status, hasLinkControls) {
  const findOffice = (name) => status.offices.find((office) => office.name === name);
  const selected = findOffice(selectedName) ?? findOffice(status.problems[0]?.office) ?? status.offices[0];
  selectedName = selected.name;
  renderSummary(status);
  renderTree(status.offices, selectedName, (name) => {
    selectedName = name;
    showMessage("link-message", "");
    renderOverview(status, hasLinkControls);
  });
  renderCatchUp(status.offices);
  renderProblems(status.problems);
  renderDetail(selected);
  getElement("link-controls").hidden = !hasLinkControls || !selected.link;
}

function renderSummary(status) {
  const offices = status.offices;
  const seconds = status.seconds_to_converge;
  const tiles = [
    ["Health", { ok: "OK", warning: "Warning", critical: "Critical" }[status.severity], TONES_BY_SEVERITY[status.severity]],
    ["Offices reachable", `${offices.filter((office) => office.reachable).length} of ${offices.length}`],
    ["Backlog, rows", formatCount(offices.reduce((sum, office) => sum + countBacklogRows(office), 0))],
    ["Highest lag", formatSeconds(Math.max(...offices.map((office) => office.lag_seconds)))],
    ["Time to converge", seconds === 0 ? "Up to date" : formatSeconds(seconds)],
    ["Open conflicts", status.open_conflicts === null ? "counting" : formatCount(status.open_conflicts)],
  ];
  getElement("summary").replaceChildren(
    ...tiles.map(([label, value, tone = ""]) =>
      createElement("div", { className: `panel ${tone}` }, createNote(label), createElement("strong", {}, value))));
}

function describeProgress(office) {
  const transfer = office.state_transfers[0];
  if (!transfer) {
    const rows = countBacklogRows(office);
    return [1 - rows / getPeakBacklog(office.id), `${formatCount(rows)} rows left`];
  }
  if (transfer.total_bytes === 0) return [0, `${transfer.source} reads its snapshot`];
  return transfer.merged_rows === 0 && transfer.received_bytes < transfer.total_bytes
    ? [transfer.received_bytes / transfer.total_bytes, `receiving ${formatBytes(transfer.total_bytes)} of state`]
    : [transfer.merged_rows / Math.max(1, transfer.total_rows), `merging ${formatCount(transfer.total_rows)} rows`];
}

function renderCatchUp(offices) {
  const entries = offices
    .filter((office) => classifyOffice(office).tone === "behind")
    .sort((left, right) => right.lag_seconds - left.lag_seconds)
    .flatMap((office) => {
      const [fraction, text] = describeProgress(office);
      const estimate = office.seconds_to_converge ? ` · about ${formatSeconds(office.seconds_to_converge)}` : "";
      return [
        createElement("p", {}, createElement("strong", {}, office.name), createNote(text + estimate)),
        createElement("progress", { value: fraction, ariaLabel: office.name }),
      ];
    });
  getElement("catch-up").replaceChildren(...(entries.length ? entries : [createNote("No office is catching up.")]));
}

function renderProblems(problems) {
  const entries = problems.map((problem) =>
    createElement("li", { className: TONES_BY_SEVERITY[problem.severity] },
      createElement("span", { className: "pill", title: problem.severity }, problem.office), ` ${problem.message}`));
  getElement("problems").replaceChildren(...(entries.length ? entries : [createElement("li", {}, createNote("None."))]));
}

function listFacts(office) {
  const link = office.link;
  const describeBacklog = (direction) => `${formatCount(direction.backlog_rows)} rows, ${formatBytes(direction.backlog_bytes)}`;
  const describeRate = (direction) => `${formatCount(direction.rows_per_second)} rows/s, ${formatBytes(direction.bytes_per_second)}/s`;
  return [
    link && ["Link to " + office.parent, link.state],
    link && ["Last contact", link.last_contact_seconds === null ? "unknown" : `${formatSeconds(link.last_contact_seconds)} ago`],
    link?.last_error && ["Last error", link.last_error],
    !office.reachable && ["Age of these values", formatSeconds(office.report_age_seconds)],
    link && ["Backlog from parent", describeBacklog(link.from_parent)],
    link && ["Backlog to parent", describeBacklog(link.to_parent)],
    link && ["Receiving", describeRate(link.from_parent)],
    link && ["Sending", describeRate(link.to_parent)],
    ["To apply", `${formatCount(office.apply_backlog_rows)} rows`],
    ["Bottleneck", BOTTLENECK_LABELS[office.bottleneck]],
    ...office.blocked_lanes.map((lane) => [`Blocked: ${lane.origin}`, lane.cause]),
    office.tokens_suspended_by.length && ["Tokens suspended by", office.tokens_suspended_by.join(", ")],
  ].filter(Boolean);
}

function renderDetail(office) {
  const { tone, label } = classifyOffice(office);
  const series = getSeries(office.id);
  const createHeading = (title, value) => createElement("h3", {}, title, createElement("span", {}, value));
  getElement("office-detail").replaceChildren(
    createElement("h2", {}, office.name, createElement("span", { className: `pill ${tone}` }, label)),
    createElement("dl", {},
      ...listFacts(office).flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)])),
    createHeading("Lag", formatSeconds(office.lag_seconds)),
    createPlot(series, "lag", 2, formatSeconds),
    createHeading("Backlog", `${formatCount(countBacklogRows(office))} rows`),
    createPlot(series, "rows", 10, formatCompact));
}

function changeLink(action, confirmation) {
  return reportErrors("link-message", async () => {
    await callApi("console/link", {
      office: selectedName,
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
