import { renderCatchUp } from "./catch-up.js";
import { createAdvice, createElement, createNote, getElement, updateChildren } from "./dom.js";
import { formatCount, formatSeconds } from "./format.js";
import { renderOffice } from "./office-detail.js";
import { formatBacklog, formatLag, TONES_BY_SEVERITY } from "./office.js";
import { renderTree } from "./tree.js";

let lastResponse = null;
let selectedName = null;

export function renderOverview(response) {
  lastResponse = response;
  const { status, link_controls } = response;
  const findOffice = (name) => status.offices.find((office) => office.name === name);
  const selected = findOffice(selectedName) ?? findOffice(status.problems[0]?.office) ?? status.offices[0];
  selectedName = selected.name;
  renderSummary(status);
  renderProblems(status.problems);
  renderCatchUp(status.offices);
  renderTree(status, selectedName);
  renderOffice(selected, status.problems, link_controls);
}

function renderSummary({ offices, severity, seconds_to_converge, open_conflicts }) {
  const tiles = [
    ["Health", { ok: "OK", warning: "Warning", critical: "Critical" }[severity], TONES_BY_SEVERITY[severity]],
    ["Offices reachable", `${offices.filter((office) => office.reachable).length} of ${offices.length}`],
    ["Backlog, rows", formatBacklog(offices, formatCount)],
    ["Highest lag", formatLag(offices)],
    ["Time to converge", seconds_to_converge === 0 ? "Up to date" : formatSeconds(seconds_to_converge)],
    ["Open conflicts", formatCount(open_conflicts)],
  ];
  updateChildren(getElement("summary"), tiles.map(([label, value, tone = ""]) =>
    createElement("div", { className: `panel ${tone}` }, createNote(label),
      createElement("strong", { className: "if-current" }, value),
      createElement("strong", { className: "if-stale" }, "unknown"))));
}

function renderProblems(problems) {
  const entries = problems.map(({ severity, office, message }) =>
    createElement("li", { className: TONES_BY_SEVERITY[severity] },
      createElement("button", { className: "pill", name: "office", value: office, title: severity }, office), " ", ...createAdvice(message)));
  updateChildren(getElement("problems"), entries.length ? entries : [createElement("li", {}, createNote("None."))]);
  getElement("problem-count").textContent = entries.length || "";
}

getElement("office-search").oninput = () => lastResponse && renderOverview(lastResponse);
getElement("overview").addEventListener("click", (event) => {
  const button = event.target.closest("button[name=office]");
  if (!button) return;
  selectedName = button.value;
  renderOverview(lastResponse);
  getElement("office-detail").scrollIntoView({ block: "nearest" });
});
