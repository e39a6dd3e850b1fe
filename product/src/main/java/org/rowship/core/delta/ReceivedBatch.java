package org.rowship.core.delta;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.ColumnMask;
import org.rowship.core.change.RowImage;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;

/** Rebuilds the segments of one batch. It is complete once each checksum has matched. */
final class ReceivedBatch {
  /** The heap that a received row takes besides its images. */
  private static final int ROW_OVERHEAD_BYTES = 300;

  final long number;
  final List<ReceivedRow> rows;

  /** Whether its frame has been passed on. */
  boolean isDelivered;

  private final DeltaContext context;
  private final BatchCodec.Batch batch;

  /** The indexes of the deltas in {@code rows}. */
  private final int[] deltaIndexes;

  private final List<Integer> lookupIndexes = new ArrayList<>();
  private BaseReader.@Nullable Lookup lookup;
  private final BitSet unverifiedGroups = new BitSet();

  /** The rows that the next request must name. */
  private final BitSet missedIndexes = new BitSet();

  /** Keeps wrong bases from making the rows larger than the sender has stated. */
  private long freeImageBytes;

  ReceivedBatch(long number, BatchCodec.Batch batch, DeltaContext context) {
    this.number = number;
    this.batch = batch;
    this.context = context;
    rows = new ArrayList<>(batch.changes().size());
    int[] indexes = new int[batch.changes().size()];
    int deltaCount = 0;
    for (Change change : batch.changes()) {
      if (BatchCodec.isDelta(change)) {
        indexes[deltaCount++] = rows.size();
      }
      rows.add(new ReceivedRow(change));
    }
    deltaIndexes = Arrays.copyOf(indexes, deltaCount);
    unverifiedGroups.set(0, batch.checksums().length());
    freeImageBytes = batch.imageBytes();
  }

  long getMemoryBytes() {
    return batch.imageBytes() + (long) ROW_OVERHEAD_BYTES * (rows.size() + batch.headers().size());
  }

  int getDeltaCount() {
    return deltaIndexes.length;
  }

  boolean isComplete() {
    return unverifiedGroups.isEmpty();
  }

  boolean isCoveredBy(VersionVector versionVector) {
    return batch.headers().stream().allMatch(header -> header.isCoveredBy(versionVector));
  }

  /**
   * Starts to read each base that is no earlier change of the link. Returns false if there is none.
   */
  boolean startLookup(Runnable endListener) {
    for (int index : deltaIndexes) {
      if (rows.get(index).base == null) {
        lookupIndexes.add(index);
      }
    }
    if (!lookupIndexes.isEmpty()) {
      List<Change> deltas = lookupIndexes.stream().map(batch.changes()::get).toList();
      lookup = context.baseReader.startLookup(deltas, batch.imageBytes(), endListener);
    }
    return lookup != null;
  }

  /** Expands the deltas of the lookup if it has ended, and returns whether it has. */
  boolean finishLookup() {
    List<byte @Nullable []> bases = requireNonNull(lookup).pollBases();
    if (bases == null) {
      return false;
    }
    lookup = null;
    for (int position = 0; position < lookupIndexes.size(); position++) {
      expandRow(lookupIndexes.get(position), bases.get(position));
    }
    lookupIndexes.clear();
    return true;
  }

  /**
   * Expands and verifies what it can, and returns the indexes of the rows to request. A delta waits
   * for a base that is being requested, or else a busy row would miss again in each round trip.
   */
  List<Integer> expandRows() {
    for (int group = unverifiedGroups.nextSetBit(0);
        group >= 0;
        group = unverifiedGroups.nextSetBit(group + 1)) {
      expandGroup(group);
    }
    List<Integer> indexes = missedIndexes.stream().boxed().toList();
    missedIndexes.clear();
    return indexes;
  }

  /** Takes the rows that were requested, and returns the columns in which bases were wrong. */
  List<Message.ColumnMismatch> addReply(List<Integer> indexes, List<Change> replies) {
    if (replies.size() != indexes.size()) {
      throw new MalformedDataException(
          "a reply has " + replies.size() + " rows, expected " + indexes.size());
    }
    Map<Integer, Long> columnsBySchemaVersion = new TreeMap<>();
    for (int position = 0; position < indexes.size(); position++) {
      ReceivedRow row = rows.get(indexes.get(position));
      byte[] values = replies.get(position).values();
      if (values == null || !hasSameColumnCount(row, values)) {
        throw new MalformedDataException("a reply lacks the columns of change " + row.change.id());
      }
      if (row.refutedValues != null) {
        long columns =
            row.change.unchangedColumns() & ~ColumnMask.findEqualColumns(row.refutedValues, values);
        if (columns != 0) {
          columnsBySchemaVersion.merge(
              row.change.schemaVersionId(), columns, (first, second) -> first | second);
        }
      }
      row.refutedValues = null;
      row.values = values;
    }
    return columnsBySchemaVersion.entrySet().stream()
        .map(entry -> new Message.ColumnMismatch(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** The changes keep their masks, so that the next link can send them as deltas too. */
  List<Segment> createSegments() {
    List<Segment> segments = new ArrayList<>();
    int index = 0;
    for (Segment header : batch.headers()) {
      List<Change> changes = new ArrayList<>((int) header.rowCount());
      while (changes.size() < header.rowCount()) {
        ReceivedRow row = rows.get(index++);
        Change change = row.change;
        changes.add(
            BatchCodec.isDelta(change)
                ? change
                    .withValues(change.schemaVersionId(), row.values)
                    .withUnchangedColumns(change.unchangedColumns())
                : change);
      }
      Segment rebuilt = Segment.ofChanges(header.origin(), header.counters(), changes);
      segments.add(header.withBlock(rebuilt.block(), rebuilt.imageBytes()));
    }
    return segments;
  }

  private void expandGroup(int group) {
    int start = group * BatchCodec.GROUP_SIZE;
    int end = Math.min(deltaIndexes.length, start + BatchCodec.GROUP_SIZE);
    List<byte[]> images = new ArrayList<>(end - start);
    for (int position = start; position < end; position++) {
      ReceivedRow row = rows.get(deltaIndexes[position]);
      if (row.base != null && row.base.values != null) {
        expandRow(deltaIndexes[position], row.base.values);
      }
      if (row.values != null) {
        images.add(row.values);
      }
    }
    if (images.size() < end - start) {
      return;
    } else if (context.checksumFunction.applyAsInt(images) == batch.checksums().get(group)) {
      unverifiedGroups.clear(group);
      return;
    }
    boolean hasExpandedRow = false;
    for (int position = start; position < end; position++) {
      ReceivedRow row = rows.get(deltaIndexes[position]);
      if (!row.isRequested) {
        hasExpandedRow = true;
        row.refutedValues = row.values;
        requestRow(deltaIndexes[position]);
      }
    }
    if (!hasExpandedRow) {
      throw new MalformedDataException(
          "the whole rows of batch " + number + " do not match their checksum");
    }
  }

  private void expandRow(int index, byte @Nullable [] base) {
    ReceivedRow row = rows.get(index);
    row.base = null;
    if (base != null && hasSameColumnCount(row, base)) {
      byte[] values =
          ColumnMask.fillColumns(
              requireNonNull(row.change.values()), base, row.change.unchangedColumns());
      if (values.length <= freeImageBytes) {
        freeImageBytes -= values.length;
        row.values = values;
        return;
      }
    }
    requestRow(index);
  }

  private void requestRow(int index) {
    rows.get(index).values = null;
    rows.get(index).isRequested = true;
    missedIndexes.set(index);
  }

  private static boolean hasSameColumnCount(ReceivedRow row, byte[] image) {
    return RowImage.getColumnCount(image)
        == RowImage.getColumnCount(requireNonNull(row.change.values()));
  }
}
