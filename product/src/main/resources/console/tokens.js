import { callApi } from "./api.js";
import { createElement, createError, createNote, createTable, createValue, getElement, setOptions, updateChildren } from "./dom.js";
import { formatQuantity, formatSeconds } from "./format.js";
import { classifyOffice } from "./office.js";

let requestedKey = null;
let holderRequestCount = 0;
let isLoading = false;

const createList = (headings, rows, emptyText) => (rows.length ? createTable(headings, rows) : createNote(emptyText));

async function loadHolders() {
  const requestIndex = ++holderRequestCount;
  const request = { table: getElement("token-table").value || null, key: requestedKey };
  const { error, tables, holders } = await callApi("console/token-holders", request).catch((error) => ({ error }));
  if (requestIndex !== holderRequestCount) return;
  if (error) return updateChildren(getElement("token-holders"), [createError(error)]);
  setOptions(getElement("token-table"), tables);
  getElement("token-form").hidden = tables.length === 0;
  const rows = holders.map(({ row_key, office, epoch, has_row }) => [createValue(row_key),
    createElement("span", {}, office ?? createNote("unprotected"), has_row ? null : createNote(" (this office has no row with this key)")), epoch]);
  updateChildren(getElement("token-holders"),
    [createList(["Key", "Holder", "Epoch"], rows, tables.length ? "The table has no rows." : "No table is protected by tokens.")]);
}

/** A token travels between each of `names` and the head office, so a fault on those paths delays it. */
function appendPathFaults(cause, names, status) {
  const pathNames = new Set(names);
  for (const name of pathNames) pathNames.add(status.offices.find((office) => office.name === name)?.uplink);
  const faults = status.offices.filter(({ name }) => pathNames.has(name))
    .map((office) => ({ name: office.name, ...classifyOffice(office, status) })).filter(({ tone }) => tone === "down");
  return [cause, ...faults.map(({ name, label }) => `${name}: ${label}`)].join("; ");
}

function createQueueList({ error, queues, total_count, manager_error }, status) {
  if (error) return [createError(error)];
  if (manager_error) return [createError(new Error(`the queues are unknown, because the head office did not answer: ${manager_error}`))];
  const rows = queues.map((queue) => [queue.table, createValue(queue.row_key), queue.holder, queue.waiting.join(", "),
    appendPathFaults(queue.cause ?? "unknown", [queue.holder, ...queue.waiting], status)]);
  return [
    createList(["Table", "Key", "Holder", "Waiting, in order", "Why it does not move"], rows, "The head office has no queued request."),
    createNote(rows.length < total_count ? `The ${rows.length} longest of ${total_count} queues.` : ""),
  ];
}

/** A report has only an office's oldest calls, so this office's come from `localCalls`. */
function createCallList(status, localCalls) {
  const rows = status.offices.flatMap(({ name, token_calls }) => (name === status.office ? localCalls ?? token_calls : token_calls).map((call) => [
    name, `${call.role}, process ${call.pid}`, call.table, call.row_key === null ? createNote("several") : createValue(call.row_key),
    call.holder ?? "unknown", formatSeconds(call.seconds),
    call.cause ? appendPathFaults(call.cause, [name, call.holder], status) : "it holds tokens with acquire_table_tokens",
  ]));
  return createList(["Office", "Session", "Table", "Key", "Holder", "For", "Cause"], rows, "No session is known to wait.");
}

export async function renderTokens(status) {
  const unknownCount = status.offices.filter((office) => !office.current).length;
  const createCaveat = () => createNote(unknownCount ? ` Unknown at ${formatQuantity(unknownCount, "office")} without a current report.` : "");
  const rows = status.offices.filter((office) => office.tokens_suspended_by.length).map((office) => [office.name, office.tokens_suspended_by.join(", ")]);
  updateChildren(getElement("token-suspensions"), [createList(["Office", "Waits for"], rows, "No suspension is reported."), createCaveat()]);
  if (isLoading) return;
  isLoading = true;
  const loadQueues = async () => {
    const response = await callApi("token/queues").catch((error) => ({ error }));
    updateChildren(getElement("token-queues"), createQueueList(response, status));
    updateChildren(getElement("token-calls"), [createCallList(status, response.local_calls), createCaveat()]);
  };
  await Promise.all([loadQueues(), loadHolders()]).finally(() => (isLoading = false));
}

/** The page is polled only while it is shown, so what it showed before is out of date. */
export function clearTokens() {
  for (const name of ["queues", "calls", "holders", "suspensions"]) getElement(`token-${name}`).replaceChildren(createNote("No data yet."));
}

getElement("token-form").onsubmit = getElement("token-table").onchange = (event) => {
  event.preventDefault();
  requestedKey = getElement("token-key").value.trim() || null;
  getElement("token-holders").replaceChildren();
  loadHolders();
};
