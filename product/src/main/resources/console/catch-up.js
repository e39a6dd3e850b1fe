import { createElement, createNote, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatIdentifier, formatSeconds } from "./format.js";
import { getDrainedFraction } from "./history.js";
import { formatBacklog } from "./office.js";

const MAX_FOLDED_ENTRY_COUNT = 3;

const formatRows = (doneRows, totalRows) => `${formatCount(doneRows)} of ${formatCount(totalRows)} rows`;

/** A phase whose work is not counted has no fraction. */
function measureTransfer({ phase, total_bytes, received_bytes, total_rows, merged_rows }) {
  if (total_bytes === 0) return { text: "the sender reads its rows" };
  const name = phase ?? (merged_rows === 0 ? "receiving" : "merging_in_place");
  if (name === "receiving") {
    return { fraction: received_bytes / total_bytes, text: `receiving ${formatBytes(received_bytes)} of ${formatBytes(total_bytes)}` };
  }
  return ["copying", "merging_in_place"].includes(name)
    ? { fraction: merged_rows / Math.max(1, total_rows), text: `${formatIdentifier(name)}, ${formatRows(merged_rows, total_rows)}` }
    : { text: formatIdentifier(name) };
}

function describeTransfer(transfer) {
  const { fraction, text } = measureTransfer(transfer);
  const parts = [
    `Snapshot from ${transfer.source}: ${text}`,
    transfer.waiting_for && `waiting for ${transfer.waiting_for}`,
    transfer.in_place_reason && `in place because ${transfer.in_place_reason}`,
  ];
  return { fraction, text: parts.filter(Boolean).join("; ") };
}

const describeTransaction = ({ origin, phase, total_rows, done_rows }) => ({
  fraction: done_rows / Math.max(1, total_rows),
  text: `One transaction of ${origin}: ${phase} ${formatRows(done_rows, total_rows)}`,
});

function createEntry(office) {
  const steps = [...office.state_transfers.map(describeTransfer), ...office.large_transactions.map(describeTransaction)];
  if (!steps.length) steps.push({ fraction: getDrainedFraction(office.id), text: `Replaying, ${formatBacklog([office], formatCount)} rows left` });
  const seconds = office.seconds_to_converge;
  return createElement("li", {},
    createElement("p", {}, createElement("strong", {}, office.name), createNote(seconds ? `about ${formatSeconds(seconds)} left` : "time left unknown")),
    ...steps.flatMap(({ fraction, text }) => [
      createNote(text),
      createElement("progress", { ariaLabel: office.name, ...(fraction === undefined ? {} : { value: fraction }) }),
    ]));
}

/** With `isFolded`, it lists only the offices that need the longest. */
export function renderCatchUp(offices, isFolded) {
  const behind = offices.filter((office) => office.state_transfers.length || ["network", "apply"].includes(office.bottleneck));
  const getSeconds = (office) => office.seconds_to_converge ?? Number.MAX_VALUE;
  const listed = isFolded ? behind.sort((left, right) => getSeconds(right) - getSeconds(left)).slice(0, MAX_FOLDED_ENTRY_COUNT) : behind;
  const entries = listed.map(createEntry);
  if (listed.length < behind.length) entries.push(createElement("li", {}, createNote(`${behind.length - listed.length} more offices are catching up.`)));
  updateChildren(getElement("catch-up"), entries.length ? entries : [createElement("li", {}, createNote("No reachable office is catching up."))]);
}
