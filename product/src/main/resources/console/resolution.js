import { callApi, DATABASE_TIMEOUT_MILLIS } from "./api.js";
import { confirmAction, showProgress } from "./dialog.js";
import { createElement, createNote, createNotice, createNullable, createPill, createTable, createValue } from "./dom.js";
import { formatCount, formatIdentifier, formatQuantity, formatTime } from "./format.js";

const EFFECT_LABELS = { insert: ["healthy", "restored"], update: ["behind", "overwritten"], delete: ["down", "deleted"] };

const createParagraph = (...children) => createElement("p", {}, ...children);

/** A request without a response may still have committed. */
async function sendChange(name, request) {
  try {
    return await callApi(name, request, DATABASE_TIMEOUT_MILLIS);
  } catch (error) {
    throw error.isUnavailable ? new Error(`The outcome is unknown: ${error.message}. Reload before you try again.`) : error;
  }
}

export const createEditNotice = (conflict) => conflict.edited_since
  ? createNotice(`The row was edited again after this conflict, at ${conflict.winning_office} on ${formatTime(conflict.winning_edited_at)}. `
    + "Taking the loser's values overwrites that later edit.")
  : "";

function createEffect({ table, row_key, action, columns }) {
  const createCell = (value, rowExists) => (rowExists ? createNullable(value) : createNote("no row"));
  return createElement("section", { className: "effect" },
    createParagraph(createPill(...EFFECT_LABELS[action]), ` ${table} `, createValue(row_key)),
    createTable(["Column", "Now", "Afterwards"],
      columns.map(({ name, before, after }) => [name, createCell(before, action !== "insert"), createCell(after, action !== "delete")])));
}

function describePreview(conflict, keep, { error, effects, row_count }) {
  const createRemark = (text) => createParagraph(`${conflict.table_name} `, createValue(conflict.row_key), text);
  if (error) return [createNotice(`${conflict.table_name} ${conflict.row_key} stays as it is: ${error.message}`)];
  if (keep === "WINNER") return [createRemark(": no visible row changes. The loser remains only in the conflict log.")];
  return [
    createEditNotice(conflict),
    ...(row_count ? effects.map(createEffect) : [createRemark(": no value changes.")]),
    row_count > effects.length ? createNotice(`It also deletes or changes ${formatQuantity(row_count - effects.length, "more row")}.`) : "",
  ];
}

function summarizeResult(keep, { resolvedCount, failedCount, firstError, skippedCount }) {
  const summary = `Resolved ${formatCount(resolvedCount)}, keeping the ${keep.toLowerCase()}.`
    + (skippedCount ? ` Left ${formatCount(skippedCount)} for individual review.` : "");
  if (failedCount) throw new Error(`${resolvedCount ? `${summary} ` : ""}${formatCount(failedCount)} failed: ${firstError}`);
  return summary;
}

async function resolvePreviewed(previewsByConflict, keep, signal) {
  const result = { resolvedCount: 0, failedCount: 0 };
  for (const [{ conflict_id, winning_change }, { error, digest }] of previewsByConflict) {
    if (signal.aborted || error) continue;
    try {
      await sendChange("console/resolve", { conflict_id, keep, winning_change, digest });
      result.resolvedCount++;
    } catch (failure) {
      result.failedCount++;
      result.firstError ??= failure.message;
    }
  }
  return summarizeResult(keep, result);
}

/** Each conflict is resolved only if it still has the effect that the dialog showed. */
export const resolveConflicts = (conflicts, keep) =>
  confirmAction(`Keep the ${keep.toLowerCase()} of ${formatQuantity(conflicts.length, "conflict")}?`, "Resolve at all offices", async (signal) => {
    const previewsByConflict = new Map();
    for (const conflict of conflicts) {
      signal.throwIfAborted();
      const request = { conflict_id: conflict.conflict_id, keep };
      previewsByConflict.set(conflict, await callApi("console/preview", request, DATABASE_TIMEOUT_MILLIS).catch((error) => ({ error })));
    }
    const previews = [...previewsByConflict.values()];
    if (previews.every((preview) => preview.error)) throw previews[0].error;
    return {
      content: [...previewsByConflict].flatMap(([conflict, preview]) => describePreview(conflict, keep, preview)),
      run: (stopSignal) => resolvePreviewed(previewsByConflict, keep, stopSignal),
    };
  });

export const mergeConflict = (conflict, winnerColumns, loserColumns) =>
  confirmAction("Merge this conflict?", "Merge at all offices", async () => ({
    content: loserColumns.length === 0 ? describePreview(conflict, "WINNER", {}) : [
      createEditNotice(conflict),
      createEffect({
        table: conflict.table_name, row_key: conflict.row_key, action: "update",
        columns: loserColumns.map((column) => ({ name: column.name, before: column.winning_value, after: column.losing_value })),
      }),
    ],
    async run() {
      const [winner_columns, loser_columns] = [winnerColumns, loserColumns].map((columns) => columns.map((column) => column.name));
      await sendChange("console/merge", { conflict_id: conflict.conflict_id, winning_change: conflict.winning_change, winner_columns, loser_columns });
      return "Merged 1 conflict.";
    },
  }));

async function resolveBatches(filter, keep, signal) {
  const total = { resolvedCount: 0, failedCount: 0, skippedCount: 0 };
  let after = null;
  do {
    const { result, skipped_count, next_cursor } = await sendChange("console/resolve-batch", { keep, filter, after });
    total.resolvedCount += result.resolved_count;
    total.failedCount += result.failed_count;
    total.firstError ??= result.first_error;
    total.skippedCount += skipped_count;
    after = next_cursor;
    showProgress(`Resolved ${formatCount(total.resolvedCount)}…`);
  } while (after !== null && !signal.aborted);
  return summarizeResult(keep, total);
}

/** `filter.detected_until` excludes the conflicts that arrived after `totalCount` was counted. */
export const resolveMatching = (filter, totalCount, keep) =>
  confirmAction(`Keep the ${keep.toLowerCase()} of ${formatQuantity(totalCount, "conflict")}?`, "Resolve at all offices", async () => ({
    content: [
      createTable(["State", "Table", "Losing office", "Kind", "Key contains"],
        [[filter.state.toLowerCase(), filter.table, filter.losing_office, filter.kind && formatIdentifier(filter.kind), filter.key].map((value) => value ?? "any")]),
      keep === "WINNER"
        ? createParagraph("No visible row changes. The losers remain only in the conflict log.")
        : createNotice(`This overwrites up to ${formatQuantity(totalCount, "row")} with the losers' values, and logs the replaced values. `
          + "It skips deletes, constraint violations and rows that were edited again: select those to see their effects."),
    ],
    run: (signal) => resolveBatches(filter, keep, signal),
  }));
