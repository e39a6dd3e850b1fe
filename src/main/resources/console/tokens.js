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

export async function renderTokens(status) {
  const rows = status.offices
    .filter((office) => office.tokens_suspended_by.length)
    .map((office) => [office.name, office.tokens_suspended_by.join(", ")]);
  getElement("token-suspensions").replaceChildren(
    rows.length ? createTable(["Office", "Waits for"], rows) : createNote("No office's tokens are suspended."));
  await renderHolders();
}

getElement("token-form").onsubmit = getElement("token-table").onchange = (event) => {
  event.preventDefault();
  requestedKey = getElement("token-key").value.trim() || null;
  getElement("token-holders").replaceChildren();
  renderHolders();
};
