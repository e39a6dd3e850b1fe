import { callApi, DATABASE_TIMEOUT_MILLIS } from "./api.js";
import { createDetail } from "./conflict-detail.js";
import { createElement, createError, createNote, createPill, createValue, getElement, setOptions, showMessage } from "./dom.js";
import { formatAge, formatCount, formatIdentifier, formatTime } from "./format.js";
import { resolveMatching, resolveSelected } from "./resolution.js";

const SEARCH_DELAY_MILLIS = 300;
// The response that the table shows, with its filter. It is null while another one is being loaded.
let list = null;
let listRequestCount = 0;
let detailRequestCount = 0;
let detailId = null;
let searchTimer = null;

const getValue = (name) => getElement(`conflict-${name}`).value.trim() || null;
const getCheckboxes = () => [...getElement("conflict-rows").querySelectorAll("input")];
const requestData = (name, request) => callApi(name, request, DATABASE_TIMEOUT_MILLIS).catch((error) => ({ error }));

const getFilterFields = () => [...getElement("conflict-filter").querySelectorAll("select, input")];
const saveFilter = () => getFilterFields().forEach((field) => sessionStorage.setItem(field.id, field.value));

function restoreFilter() {
  for (const field of getFilterFields()) {
    const value = sessionStorage.getItem(field.id);
    if (!value) continue;
    // The tables and the offices arrive with the first list.
    if (field.options?.length === 1) setOptions(field, [value], 1);
    field.value = value;
  }
}

/** With `keepsDetail`, no other conflict takes the selected one's position under the pointer. */
export async function loadConflicts({ offset = 0, keepsDetail = false, selectedIds = [] } = {}) {
  const requestIndex = ++listRequestCount;
  const filter = { state: getValue("state").toUpperCase(), table: getValue("table"), losing_office: getValue("office"), kind: getValue("kind"), key: getValue("key") };
  saveFilter();
  clearTimeout(searchTimer);
  list = null;
  detailRequestCount++;
  getElement("conflict-list").disabled = getElement("conflict-detail").disabled = true;
  const response = await requestData("console/conflicts", { filter, order: getValue("order"), offset });
  if (requestIndex !== listRequestCount) return;
  list = response.error ? null : { ...response, filter, receivedAtMillis: Date.now() };
  renderList(response.error);
  getCheckboxes().forEach((checkbox) => (checkbox.checked = selectedIds.includes(checkbox.value)));
  await showDetail(keepsDetail ? detailId : list?.conflicts[0]?.conflict_id ?? null);
}

/** The list is not replaced while an operator works in it, so it shows its age. */
function renderListAge() {
  getElement("conflict-age").textContent = list ? `read ${formatAge(list.receivedAtMillis)} ago` : "";
}

function renderList(error) {
  const { conflicts = [], offset = 0, total_count = null } = list ?? {};
  const emptyRow = createElement("tr", {}, createElement("td", { colSpan: 5 }, error ? createError(error) : createNote("No conflicts match.")));
  const range = conflicts.length ? `${formatCount(offset + 1)}–${formatCount(offset + conflicts.length)} of ` : "Total: ";
  getElement("conflict-rows").replaceChildren(...(conflicts.length ? conflicts.map(createRow) : [emptyRow]));
  getElement("conflict-total").textContent = range + formatCount(total_count);
  getElement("conflict-list").disabled = getElement("conflict-select-page").checked = false;
  getElement("conflict-previous").disabled = offset === 0;
  getElement("conflict-next").disabled = !list || offset + conflicts.length >= total_count;
  getElement("bulk-actions").hidden = !conflicts.length || ["RESOLVED", "PROVISIONAL"].includes(list.filter.state);
  renderListAge();
  if (list) {
    setOptions(getElement("conflict-table"), list.tables, 1);
    setOptions(getElement("conflict-office"), list.offices, 1);
  }
}

function createRow(conflict) {
  const cells = [
    [createElement("input", { type: "checkbox", value: conflict.conflict_id, ariaLabel: `Select ${conflict.row_key}` })],
    [createElement("button", { className: "link" }, createValue(conflict.row_key)), createElement("small", {}, conflict.table_name)],
    [formatIdentifier(conflict.kind)],
    [conflict.winning_office, conflict.edited_since ? createElement("small", {}, createPill("behind", conflict.edited_again ? "edited again" : "possibly edited again")) : null],
    [conflict.losing_office, createElement("small", {}, formatTime(conflict.losing_edited_at))],
  ];
  const onclick = async (event) => {
    await showDetail(conflict.conflict_id);
    if (event.target.type !== "checkbox") getElement("conflict-detail").scrollIntoView({ block: "nearest" });
  };
  return createElement("tr", { onclick }, ...cells.map((children) => createElement("td", {}, ...children)));
}

async function showDetail(id) {
  const requestIndex = ++detailRequestCount;
  const panel = getElement("conflict-detail");
  detailId = id;
  getCheckboxes().forEach((checkbox) => (checkbox.closest("tr").ariaCurrent = checkbox.value === id));
  panel.disabled = true;
  const detail = id === null ? null : await requestData("console/conflict", id);
  if (requestIndex !== detailRequestCount) return;
  panel.disabled = false;
  if (detail === null) panel.replaceChildren(createNote("No conflict is selected."));
  else if (detail.error) panel.replaceChildren(createError(detail.error));
  else panel.replaceChildren(...createDetail(detail, handleResult));
}

async function handleResult(result) {
  const outcome = await result;
  if (outcome === null) return;
  const selectedIds = getCheckboxes().filter((checkbox) => checkbox.checked).map((checkbox) => checkbox.value);
  showMessage("conflict-message", outcome);
  await loadConflicts({ offset: list?.offset, keepsDetail: true, selectedIds });
  if (document.activeElement === document.body) {
    (getElement("conflict-rows").querySelector("button") ?? getElement("conflict-reload")).focus({ preventScroll: true });
  }
}

function resolveInBulk(keep) {
  const checkboxes = getCheckboxes();
  const selected = list.conflicts.filter((conflict, index) => checkboxes[index].checked);
  if (getElement("bulk-scope").value === "all") {
    handleResult(resolveMatching(list.filter, keep));
  } else if (selected.length) {
    handleResult(resolveSelected(selected, keep));
  } else {
    showMessage("conflict-message", "Select at least one conflict.", true);
  }
}

function showPage(offset) {
  showMessage("conflict-message", "");
  loadConflicts({ offset });
}

getElement("conflict-filter").querySelectorAll("select").forEach((select) => (select.onchange = () => showPage(0)));
getElement("conflict-key").oninput = () => {
  clearTimeout(searchTimer);
  searchTimer = setTimeout(() => showPage(0), SEARCH_DELAY_MILLIS);
};
getElement("conflict-reload").onclick = () => showPage(list?.offset);
getElement("conflict-next").onclick = () => showPage(list.offset + list.page_size);
getElement("conflict-previous").onclick = () => showPage(list.offset - list.page_size);
getElement("conflict-select-page").onchange = (event) => getCheckboxes().forEach((checkbox) => (checkbox.checked = event.target.checked));
getElement("bulk-winner").onclick = () => resolveInBulk("WINNER");
getElement("bulk-loser").onclick = () => resolveInBulk("LOSER");
restoreFilter();
setInterval(renderListAge, 1000);
