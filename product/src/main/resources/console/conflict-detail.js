import { createElement, createNote, createNotice, createNullable, createPill, createTable, createValue } from "./dom.js";
import { formatTime } from "./format.js";
import { createEditNotice, mergeConflict, resolveConflicts } from "./resolution.js";

const COLLISION = "Two offices saved different rows that one constraint does not allow together, so the loser was taken out of the table. "
  + "Keeping it deletes the rows that it collides with. To keep both, change the value in the row that is in the table, and the loser returns by itself.";
const DELETE = "One office deleted this row or changed its key, while another edited it. "
  + "Rows that a cascade deleted with it stay deleted, whichever side you keep.";
const EXPLANATIONS_BY_KIND = {
  unique_violation: COLLISION,
  exclusion_violation: COLLISION,
  repair: "A repair replaced the loser with another office's copy of the row.",
  check_violation: "This row violates a CHECK or NOT NULL constraint that its office did not have when it saved the row. It is still in the table. "
    + "Correct or delete it, and the conflict closes by itself.",
  foreign_key_violation: "This row is an orphan: one office saved it while another deleted or changed its parent. It is still in the table. "
    + "Insert the parent again, or change or delete this row, and the conflict closes by itself.",
};

function describeResolution({ conflict, winner_is_historical, columns }) {
  const action = conflict.kept === "merged" ? "merged both sides" : `kept the ${conflict.kept}`;
  const summary = `${conflict.resolved_by} ${action} on ${formatTime(conflict.resolved_at)}.`;
  if (columns.length === 0) return createElement("p", {}, `Both offices deleted this row or changed its key. ${summary}`);
  return winner_is_historical
    ? createElement("p", {}, `${summary} Both rows are shown as they were then.`)
    : createNotice(`${summary} The winner of that time was not recorded, so the table shows today's row instead.`);
}

function listKeyChanges(conflict) {
  return ["winning", "losing"].filter((side) => conflict[`${side}_new_key`]).map((side) =>
    createNotice(`${conflict[`${side}_office`]} changed this row's key to `, createValue(conflict[`${side}_new_key`]),
      ". No resolution changes the row with that key, so delete it yourself if it must not stay."));
}

function listExplanations({ comparison, missing_parents, constraints }) {
  const { conflict, winner_exists, loser_exists } = comparison;
  if (conflict.state === "resolved") return [describeResolution(comparison)];
  return [
    conflict.state === "provisional" && createElement("p", {}, "This row may return when this office has applied the earlier changes of the others, so it cannot be resolved yet."),
    conflict.state === "superseded" && createElement("p", {}, "A later change has replaced this loser, so it needs no resolution."),
    EXPLANATIONS_BY_KIND[conflict.kind] && createElement("p", {}, EXPLANATIONS_BY_KIND[conflict.kind]),
    conflict.kind === "concurrent_edit" && winner_exists !== loser_exists && createElement("p", {}, DELETE),
    constraints.length && createNotice(constraints.length > 1 ? "One of these constraints: " : "Constraint: ",
      constraints.map(({ name, columns }) => `${name} (${columns})`).join("; ")),
    ...missing_parents.map(({ constraint, table, row_key }) => createNotice(`Missing parent: ${table} `, createValue(row_key), ` (${constraint})`)),
    ...listKeyChanges(conflict),
    conflict.merge_error && createNotice(`The merge function left it open: ${conflict.merge_error}`),
    !isRowViolation(conflict) && createEditNotice(conflict),
  ].filter(Boolean);
}

const isRowViolation = (conflict) => ["foreign_key_violation", "check_violation"].includes(conflict.kind);

const isMergeable = ({ conflict, winner_exists, loser_exists, columns }) =>
  conflict.state === "open" && conflict.kind === "concurrent_edit" && winner_exists && loser_exists && columns.some((column) => column.different);

function listSides({ conflict, winner_exists, loser_exists, winner_is_historical }) {
  const loser = { title: "Loser", side: "losing", exists: loser_exists };
  if (isRowViolation(conflict)) return [{ ...loser, title: "Row" }];
  return [{ title: conflict.state === "resolved" && !winner_is_historical ? "Today" : "Winner", side: "winning", exists: winner_exists }, loser];
}

function createComparison(comparison) {
  const { conflict, columns } = comparison;
  const sides = listSides(comparison);
  const createHeading = ({ title, side }) =>
    createElement("th", {}, [title, conflict[`${side}_office`]].filter(Boolean).join(": "), createElement("small", {}, formatTime(conflict[`${side}_edited_at`])));
  const createCell = (column, index, { side, exists }) => {
    const absence = exists ? comparison.absent_sides_by_column[column.name] === side && "logged without this column" : "deleted";
    const value = absence ? createNote(absence) : createNullable(column[`${side}_value`]);
    const radio = createElement("input", { type: "radio", name: `column-${index}`, value: side, required: true });
    return createElement("td", {}, column.different && isMergeable(comparison) ? createElement("label", {}, radio, value) : value);
  };
  return createElement("table", {},
    createElement("tr", {}, createElement("th", {}, "Column"), ...sides.map(createHeading)),
    ...columns.map((column, index) => createElement("tr", { className: column.different ? "different" : "" },
      createElement("th", { scope: "row" }, column.name), ...sides.map((side) => createCell(column, index, side)))));
}

function createForm(comparison, handleResult) {
  const { conflict, columns } = comparison;
  const createButton = (keep, label) => createElement("button",
    { type: "button", id: `keep-${keep.toLowerCase()}`, onclick: () => handleResult(resolveConflicts([conflict], keep)) }, label);
  const actions = isRowViolation(conflict) ? [createButton("WINNER", conflict.kind === "check_violation" ? "Accept the row" : "Accept the orphan")] : [createButton("WINNER", "Keep winner"), createButton("LOSER", "Keep loser")];
  if (isMergeable(comparison)) actions.push(createNote("or pick a side for each differing column, and"), createElement("button", { id: "merge" }, "Merge"));
  const onsubmit = (event) => {
    event.preventDefault();
    const choices = new FormData(event.target);
    const listColumns = (side) => columns.filter((column, index) => choices.get(`column-${index}`) === side);
    handleResult(mergeConflict(conflict, listColumns("winning"), listColumns("losing")));
  };
  return createElement("form", { onsubmit }, createComparison(comparison),
    ["resolved", "provisional"].includes(conflict.state) ? null : createElement("div", { className: "toolbar actions" }, ...actions));
}

/** `handleResult` gets the promise of each action that the operator starts. */
export function createDetail(detail, handleResult) {
  const { comparison, other_replaced_rows } = detail;
  const { conflict } = comparison;
  return [
    createElement("h2", {}, createElement("span", {}, `${conflict.table_name} `, createValue(conflict.row_key)),
      createPill(conflict.state === "open" ? "behind" : "unknown", conflict.state)),
    ...listExplanations(detail),
    createForm(comparison, handleResult),
    other_replaced_rows.length ? createTable(["Also replaced", "Row"], other_replaced_rows.map((row) => [row.table, createValue(row.values)])) : "",
  ];
}
