import { renderCatchUp } from "./catch-up.js";
import { createAdvice, createElement, createNote, getElement, updateChildren } from "./dom.js";
import { formatCount, formatSeconds } from "./format.js";
import { renderOffice } from "./office-detail.js";
import { formatBacklog, formatLag, TONES_BY_SEVERITY } from "./office.js";
import { isFolded, renderTree, toggleFold } from "./tree.js";

const MAX_LISTED_OFFICE_COUNT = 5;
let lastResponse = null;
let selectedName = null;

export function renderOverview(response) {
  lastResponse = response;
  const { status, problem_groups, link_controls } = response;
  const findOffice = (name) => status.offices.find((office) => office.name === name);
  const selected = findOffice(selectedName) ?? findOffice(status.problems[0]?.office) ?? status.offices[0];
  selectedName = selected.name;
  renderSummary(status);
  renderProblems(isFolded(status) ? problem_groups : status.problems.map((first) => ({ first, similar_offices: [] })));
  getElement("problem-count").textContent = status.problems.length || "";
  renderCatchUp(status.offices, isFolded(status));
  renderTree(status, selectedName);
  renderOffice(selected, status, link_controls);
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

function renderProblems(groups) {
  const entries = groups.map(({ first: { severity, office, message }, similar_offices: names }) => {
    const createButton = (name) => createElement("button", { className: "pill", name: "office", value: name, title: severity }, name);
    return createElement("li", { className: TONES_BY_SEVERITY[severity] }, createButton(office), " ", ...createAdvice(message),
      names.length ? createElement("div", { className: "similar" }, createNote(`Similar at ${names.length} more:`),
        ...names.slice(0, MAX_LISTED_OFFICE_COUNT).map(createButton), names.length > MAX_LISTED_OFFICE_COUNT ? createNote("…") : null) : null);
  });
  updateChildren(getElement("problems"), entries.length ? entries : [createElement("li", {}, createNote("None."))]);
}

getElement("office-search").oninput = getElement("show-all").oninput = () => lastResponse && renderOverview(lastResponse);
getElement("overview").addEventListener("click", (event) => {
  const fold = event.target.closest("button[name=fold]");
  if (fold) {
    toggleFold(fold.value);
    renderOverview(lastResponse);
  }
  const button = event.target.closest("button[name=office]");
  if (!button) return;
  selectedName = button.value;
  renderOverview(lastResponse);
  getElement("office-detail").scrollIntoView({ block: "nearest" });
});
