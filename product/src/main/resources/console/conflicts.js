import { callApi } from "./api.js";
import { createElement, createNote, createValue, getElement, reportErrors, setOptions, showMessage } from "./dom.js";
import { formatCount } from "./format.js";

const MESSAGE_ID = "conflict-message";
// The ID after which each visited page starts. Pages are read by key, so a late page costs no more.
let pageCursors = [null];
let page = { conflicts: [], next_cursor: null };
let loadCount = 0;
let detailId = null;
let stopRequested = false;

const getFilter = () => ({ state: getElement("conflict-state").value.toUpperCase(), table: getElement("conflict-table").value || null });
const getCheckboxes = () => [...getElement("conflict-rows").querySelectorAll("input")];

export function loadConflicts() {
  return reportErrors(MESSAGE_ID, async () => {
    const loadIndex = ++loadCount;
    const response = await callApi("console/conflicts", { filter: getFilter(), after: pageCursors.at(-1) });
    if (loadIndex !== loadCount) return;
    page = response.page;
    setOptions(getElement("conflict-table"), response.tables, 1);
    const emptyRow = createElement("tr", {}, createElement("td", { colSpan: 6 }, createNote("No conflicts match.")));
    getElement("conflict-rows").replaceChildren(...(page.conflicts.length ? page.conflicts.map(createRow) : [emptyRow]));
    getElement("conflict-select-page").checked = false;
    getElement("conflict-previous").disabled = pageCursors.length === 1;
    getElement("conflict-next").disabled = page.next_cursor === null;
    getElement("bulk-actions").hidden = getFilter().state === "RESOLVED";
    await showDetail(page.conflicts[0]?.conflict_id ?? null);
  });
}

function createRow(conflict) {
  const id = conflict.conflict_id;
  const cells = [
    createElement("input", { type: "checkbox", value: id, ariaLabel: `Select ${conflict.row_key}` }),
    conflict.table_name, createValue(conflict.row_key), conflict.kind, conflict.winning_office, conflict.losing_office,
  ];
  return createElement("tr", { onclick: () => reportErrors(MESSAGE_ID, () => showDetail(id)) },
    ...cells.map((cell) => createElement("td", {}, cell)));
}

async function showDetail(id) {
  detailId = id;
  getCheckboxes().forEach((checkbox) => (checkbox.closest("tr").ariaCurrent = checkbox.value === id));
  const detail = id === null ? null : await callApi("console/conflict", id);
  if (id !== detailId) return;
  getElement("conflict-detail").replaceChildren(...(detail ? createComparison(detail) : [createNote("No conflict is selected.")]));
}

function createComparison({ conflict, winner_exists, loser_exists, columns }) {
  const createCell = (exists, value) =>
    createElement("td", {}, !exists ? createNote("deleted") : value === null ? createNote("NULL") : createValue(value));
  const createHeading = (role, office, time) =>
    createElement("th", {}, office ? `${role}: ${office}` : role, createElement("small", {}, time && new Date(time).toLocaleString()));
  const createAction = (keep) =>
    createElement("td", {}, createElement("button",
      { id: `keep-${keep}`, onclick: () => resolveConflicts(keep, [conflict.conflict_id]) }, `Keep ${keep}`));
  const rows = columns.map((column) =>
    createElement("tr", { className: column.different ? "different" : "" },
      createElement("th", { scope: "row" }, column.name),
      createCell(winner_exists, column.winning_value), createCell(loser_exists, column.losing_value)));
  return [
    createElement("h2", {}, createElement("span", {}, `${conflict.table_name} `, createValue(conflict.row_key)),
      createElement("span", { className: `pill ${conflict.state === "open" ? "behind" : "unknown"}` }, conflict.state)),
    createElement("table", {},
      createElement("tr", {}, createElement("th", {}, "Column"),
        createHeading("Winner", conflict.winning_office, conflict.winning_edited_at),
        createHeading("Loser", conflict.losing_office, conflict.losing_edited_at)),
      ...rows,
      conflict.state === "resolved" ? null : createElement("tr", {}, createElement("td"), createAction("winner"), createAction("loser"))),
  ];
}

/** Resolves `ids`, or all that match the filter if it is null, one batch for each request. */
async function resolveConflicts(keep, ids) {
  const filter = getFilter();
  stopRequested = false;
  setBusy(true);
  await reportErrors(MESSAGE_ID, async () => {
    let [resolvedCount, failedCount, firstError, after] = [0, 0, null, null];
    do {
      const batch = await callApi("console/resolve", { keep: keep.toUpperCase(), ids, filter, after });
      resolvedCount += batch.resolved_count;
      failedCount += batch.failed_count;
      firstError ??= batch.first_error;
      after = batch.next_cursor;
      const failures = failedCount ? ` ${formatCount(failedCount)} failed: ${firstError}` : "";
      showMessage(MESSAGE_ID, `Resolved ${formatCount(resolvedCount)}, keeping the ${keep}.${failures}`, failedCount > 0);
    } while (after !== null && !stopRequested);
  });
  setBusy(false);
  await loadConflicts();
}

function setBusy(busy) {
  getElement("bulk-stop").hidden = !busy;
  document.querySelectorAll("#bulk-winner, #bulk-loser, #conflict-detail button").forEach((button) => (button.disabled = busy));
}

function resolveInBulk(keep) {
  const { state, table } = getFilter();
  const selectedIds = getCheckboxes().filter((checkbox) => checkbox.checked).map((checkbox) => checkbox.value);
  if (getElement("bulk-scope").value === "all") {
    if (confirm(`Keep the ${keep} of every ${state.toLowerCase()} conflict in ${table ?? "all tables"}, at all offices?`)) resolveConflicts(keep, null);
  } else if (selectedIds.length) {
    resolveConflicts(keep, selectedIds);
  } else {
    showMessage(MESSAGE_ID, "Select at least one conflict.", true);
  }
}

function showPage(cursors) {
  pageCursors = cursors;
  showMessage(MESSAGE_ID, "");
  loadConflicts();
}

getElement("conflict-state").onchange = getElement("conflict-table").onchange = () => showPage([null]);
getElement("conflict-reload").onclick = () => showPage(pageCursors);
getElement("conflict-next").onclick = () => showPage([...pageCursors, page.next_cursor]);
getElement("conflict-previous").onclick = () => showPage(pageCursors.length > 1 ? pageCursors.slice(0, -1) : [null]);
getElement("conflict-select-page").onchange = (event) => getCheckboxes().forEach((checkbox) => (checkbox.checked = event.target.checked));
getElement("bulk-winner").onclick = () => resolveInBulk("winner");
getElement("bulk-loser").onclick = () => resolveInBulk("loser");
getElement("bulk-stop").onclick = () => (stopRequested = true);
