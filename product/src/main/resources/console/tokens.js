import { callApi } from "./api.js";
import { createNote, createTable, createValue, getElement, reportErrors, setOptions, showMessage } from "./dom.js";

let requestedKey = null;

function renderHolders() {
  return reportErrors("token-message", async () => {
    const table = getElement("token-table").value || null;
    const { tables, holders } = await callApi("console/token-holders", { table, key: requestedKey });
    setOptions(getElement("token-table"), tables);
    showMessage("token-message", "");
    getElement("token-form").hidden = tables.length === 0;
    const rows = holders.map((holder) => [createValue(holder.row_key), holder.office ?? createNote("unprotected"), holder.epoch]);
    getElement("token-holders").replaceChildren(
      rows.length ? createTable(["Key", "Holder", "Epoch"], rows) : createNote(tables.length ? "No row matches." : "No table is protected by tokens."));
  });
}

async function createQueueList() {
  try {
    const { queues, total_count, manager_error } = await callApi("token/queues");
    if (manager_error) throw new Error(manager_error);
    const rows = queues.map((queue) => [queue.table, createValue(queue.row_key), queue.holder, queue.waiting.join(", ")]);
    if (rows.length === 0) return [createNote("No office is waiting for a token.")];
    const table = createTable(["Table", "Key", "Holder", "Waiting, in order"], rows);
    return rows.length < total_count ? [createNote(`The ${rows.length} longest of ${total_count} queues.`), table] : [table];
  } catch (error) {
    return [createNote(`The token manager at the head office did not answer: ${error.message}`)];
  }
}

export async function renderTokens(status) {
  const rows = status.offices
    .filter((office) => office.tokens_suspended_by.length)
    .map((office) => [office.name, office.tokens_suspended_by.join(", ")]);
  getElement("token-suspensions").replaceChildren(
    rows.length ? createTable(["Office", "Waits for"], rows) : createNote("No office's tokens are suspended."));
  const [queueList] = await Promise.all([createQueueList(), renderHolders()]);
  getElement("token-queues").replaceChildren(...queueList);
}

getElement("token-form").onsubmit = getElement("token-table").onchange = (event) => {
  event.preventDefault();
  requestedKey = getElement("token-key").value.trim() || null;
  getElement("token-holders").replaceChildren();
  renderHolders();
};
