import { callApi, DATABASE_TIMEOUT_MILLIS } from "./api.js";
import { confirmAction, showProgress } from "./dialog.js";
import { createElement, createNote, createNotice, createNullable, createPill, createTable, createValue } from "./dom.js";
import { formatCount, formatIdentifier, formatQuantity, formatTime } from "./format.js";

const EFFECT_LABELS = { insert: ["healthy", "restored"], update: ["behind", "overwritten"], delete: ["down", "deleted"] };

const COLLISION_KINDS = ["unique_violation", "exclusion_violation"];

const createParagraph = (...children) => createElement("p", {}, ...children);

/** No list shows a conflict's ID, so its row replaces that in an error's message. */
function nameConflict(error, { conflict_id, table_name, row_key }) {
  error.message = error.message.replaceAll(`conflict ${conflict_id}`, () => `the conflict of ${table_name} ${row_key}`);
  return error;
}

/** A request without a response may still have committed. */
async function sendChange(name, request) {
  try {
    return await callApi(name, request, DATABASE_TIMEOUT_MILLIS);
  } catch (error) {
    throw error.isUnavailable ? new Error(`The outcome is unknown: ${error.message}. Reload before you try again.`) : error;
  }
}

export function createEditNotice({ edited_since, edited_again, winning_office, winning_edited_at }) {
  if (!edited_since) return "";
  const lastEdit = winning_office ? `, at ${winning_office} on ${formatTime(winning_edited_at)}` : "";
  return createNotice(`The row ${edited_again ? "was" : "may have been"} edited again after this conflict${lastEdit}. `
    + "Taking the loser's values overwrites that later edit.");
}

/** No office knows of an edit that has not reached it, so no resolution can skip that row. */
async function createOfflineNotice(keep) {
  if (keep === "WINNER") return "";
  const { status } = await callApi("console/status", { after_millis: Number.MAX_SAFE_INTEGER });
  const names = status.offices.filter((office) => !office.reachable || !office.current).map((office) => office.name);
  if (names.length === 0) return "";
  return createNotice(`${names.join(", ")} ${names.length === 1 ? "is" : "are"} unreachable and may have later edits, which this office cannot see or skip. `
    + "Such an edit and the values that you keep now will make a new conflict, and either can lose.");
}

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
  if (conflict.kind === "check_violation") return [createRemark(" stays in the table and still violates its constraint.")];
  if (conflict.kind === "foreign_key_violation") return [createRemark(" stays in the table without its parent.")];
  if (keep === "WINNER") {
    return [createRemark(COLLISION_KINDS.includes(conflict.kind) && conflict.state === "open"
      ? " is deleted permanently, and cannot return when the collision ends. Its values remain only in the conflict log."
      : ": no visible row changes. The loser remains only in the conflict log.")];
  }
  return [
    conflict.state === "superseded" ? createNotice("A later change has replaced this loser, so these are not its office's last values.") : "",
    createEditNotice(conflict),
    ...(row_count ? effects.map(createEffect) : [createRemark(": no value changes.")]),
    row_count > effects.length ? createNotice(`It also deletes or changes ${formatQuantity(row_count - effects.length, "more row")}.`) : "",
  ];
}

function summarizeResult(keep, { resolvedCount, failedCount, firstError, skippedCount, skipCause, remainingCount, interruption }) {
  const summary = `Resolved ${formatCount(resolvedCount)}, keeping the ${keep.toLowerCase()}.`
    + (skippedCount ? ` Left ${formatCount(skippedCount)} for individual review: ${skipCause}.` : "")
    + (remainingCount ? ` Stopped before the remaining ${formatCount(remainingCount)}.` : "");
  const errors = [failedCount && `${formatCount(failedCount)} failed: ${firstError}`, interruption].filter(Boolean);
  if (errors.length) throw new Error(`${summary} ${errors.join(" ")}`);
  return summary;
}

async function resolvePreviewed(previewsByConflict, keep, skippedCount, signal) {
  const result = { resolvedCount: 0, failedCount: 0, skippedCount, remainingCount: 0,
    skipCause: "they were edited again or had no preview, and are still selected" };
  for (const [conflict, { error, digest }] of previewsByConflict) {
    const { conflict_id, winning_change } = conflict;
    if (error || signal.aborted) {
      result[error ? "skippedCount" : "remainingCount"]++;
      continue;
    }
    try {
      await sendChange("console/resolve", { conflict_id, keep, winning_change, digest });
      result.resolvedCount++;
    } catch (failure) {
      result.failedCount++;
      result.firstError ??= nameConflict(failure, conflict).message;
    }
  }
  return summarizeResult(keep, result);
}

function createSkipNotice(conflicts) {
  if (conflicts.length === 0) return "";
  const keys = conflicts.flatMap((conflict, index) => [index ? ", " : "", `${conflict.table_name} `, createValue(conflict.row_key)]);
  return createNotice(`It skips ${formatQuantity(conflicts.length, "row")} that may have been edited again after the conflict. Open each to resolve it: `, ...keys);
}

/** Each conflict is resolved only if it still has the effect that the dialog showed. `skipped` are only named. */
export const resolveConflicts = (conflicts, keep, skipped = []) =>
  confirmAction(`Keep the ${keep.toLowerCase()} of ${formatQuantity(conflicts.length, "conflict")}?`, "Resolve at all offices", async (signal) => {
    if (conflicts.length === 0) return { content: [createSkipNotice(skipped)] };
    const previewsByConflict = new Map();
    for (const conflict of conflicts) {
      signal.throwIfAborted();
      showProgress(`Previewed ${formatCount(previewsByConflict.size)} of ${formatCount(conflicts.length)}…`);
      const request = { conflict_id: conflict.conflict_id, keep };
      previewsByConflict.set(conflict, await callApi("console/preview", request, DATABASE_TIMEOUT_MILLIS).catch((error) => ({ error: nameConflict(error, conflict) })));
    }
    const previews = [...previewsByConflict.values()];
    if (previews.every((preview) => preview.error)) throw previews[0].error;
    return {
      content: [
        createSkipNotice(skipped),
        await createOfflineNotice(keep),
        ...[...previewsByConflict].flatMap(([conflict, preview]) => describePreview(conflict, keep, preview)),
      ],
      run: (stopSignal) => resolvePreviewed(previewsByConflict, keep, skipped.length, stopSignal),
    };
  });

/** A later edit is overwritten only from its own conflict's panel, where its notice is in view. */
export function resolveSelected(conflicts, keep) {
  const isSkipped = (conflict) => keep === "LOSER" && conflict.edited_since;
  return resolveConflicts(conflicts.filter((conflict) => !isSkipped(conflict)), keep, conflicts.filter(isSkipped));
}

export const mergeConflict = (conflict, winnerColumns, loserColumns) =>
  confirmAction("Merge this conflict?", "Merge at all offices", async () => {
    const [winner_columns, loser_columns] = [winnerColumns, loserColumns].map((columns) => columns.map((column) => column.name));
    const request = { conflict_id: conflict.conflict_id, winning_change: conflict.winning_change, winner_columns, loser_columns };
    const rethrowError = (error) => Promise.reject(nameConflict(error, conflict));
    const preview = await callApi("console/merge-preview", request, DATABASE_TIMEOUT_MILLIS).catch(rethrowError);
    const keep = loserColumns.length === 0 ? "WINNER" : "LOSER";
    return {
      content: [await createOfflineNotice(keep), ...describePreview(conflict, keep, preview)],
      async run() {
        await sendChange("console/merge", { ...request, digest: preview.digest }).catch(rethrowError);
        return "Merged 1 conflict.";
      },
    };
  });

async function readIdBatches(filter, signal) {
  const batches = [];
  let after = null;
  do {
    signal.throwIfAborted();
    const { conflict_ids, next_cursor } = await callApi("console/conflict-ids", { filter, after }, DATABASE_TIMEOUT_MILLIS);
    batches.push(conflict_ids);
    after = next_cursor;
  } while (after !== null);
  return batches;
}

const countIds = (batches) => batches.reduce((count, ids) => count + ids.length, 0);

async function resolveBatches(filter, batches, keep, signal) {
  const total = { resolvedCount: 0, failedCount: 0, skippedCount: 0, remainingCount: countIds(batches),
    skipCause: "they are still listed, and were edited again or involve a delete, a constraint or several losers" };
  for (const conflict_ids of batches) {
    if (signal.aborted) break;
    total.remainingCount -= conflict_ids.length;
    try {
      const { result, skipped_count } = await sendChange("console/resolve-batch", { keep, filter: { ...filter, conflict_ids } });
      total.resolvedCount += result.resolved_count;
      total.failedCount += result.failed_count;
      total.firstError ??= result.first_error;
      total.skippedCount += skipped_count;
    } catch (error) {
      total.interruption = `A batch of ${formatCount(conflict_ids.length)} was interrupted, and may be partly resolved. ${error.message}`;
      break;
    }
    showProgress(`Resolved ${formatCount(total.resolvedCount)}…`);
  }
  return summarizeResult(keep, total);
}

/** It reads the IDs before the confirmation, so it resolves no conflict that the dialog has not counted. */
export const resolveMatching = (filter, keep) =>
  confirmAction(`Keep the ${keep.toLowerCase()}s?`, "Resolve at all offices", async (signal) => {
    const batches = await readIdBatches(filter, signal);
    const totalCount = countIds(batches);
    return {
      title: `Keep the ${keep.toLowerCase()} of ${formatQuantity(totalCount, "conflict")}?`,
      content: [
        await createOfflineNotice(keep),
        createTable(["State", "Table", "Losing office", "Kind", "Key contains"],
          [[filter.state.toLowerCase(), filter.table, filter.losing_office, filter.kind && formatIdentifier(filter.kind), filter.key].map((value) => value ?? "any")]),
        keep === "WINNER"
          ? createParagraph("The losers remain only in the conflict log. A row that a collision has evicted is deleted permanently, and an orphan stays in its table.")
          : createNotice(`This overwrites up to ${formatQuantity(totalCount, "row")} with the losers' values, and logs the replaced values. `
            + "It skips deletes, constraint violations, superseded losers and rows with several losers: select those to see their effects. "
            + "It also skips the rows that the list marks as edited again."),
      ],
      run: (stopSignal) => resolveBatches(filter, batches, keep, stopSignal),
    };
  });
