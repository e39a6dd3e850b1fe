package org.rowship.core.change;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/**
 * One version of a row.
 *
 * @param schemaVersionId names the columns of {@code values}
 * @param values the columns outside the key as a {@link RowImage}, or null for a delete
 * @param base the change that this one replaced
 * @param unchangedColumns a {@link ColumnMask} of the values that equal those of the base. It is
 *     only a hint for column deltas, and 0 if nothing is known
 */
public record Change(
    RowKey key,
    int schemaVersionId,
    byte @Nullable [] values,
    Stamp stamp,
    ChangeId base,
    ChangeKind kind,
    long unchangedColumns) {
  /** The capture trigger refuses larger rows, which bounds the agent's memory. */
  public static final int MAX_IMAGE_BYTES = 32 << 20;

  /** The table in which each office's migration transactions leave one row each. */
  public static final int MIGRATION_TABLE_ID = 1;

  /**
   * Marks a link, which exists only in the outbox: the change with its ID descends from its base,
   * whose successor has at least its version and token epoch.
   */
  public static final int LINK_SCHEMA_VERSION_ID = 0;

  /** The part of {@link #getByteCount()} that stands for the stamp. */
  public static final int STAMP_BYTES = 16;

  /** The edit time of a key that has a token and never had a row: 1970-01-01 UTC. */
  private static final long NEVER_EDITED_MICROS = -946_684_800_000_000L;

  public Change(
      RowKey key, int schemaVersionId, byte @Nullable [] values, Stamp stamp, ChangeId base) {
    this(key, schemaVersionId, values, stamp, base, ChangeKind.UNSPECIFIED);
  }

  public Change(
      RowKey key,
      int schemaVersionId,
      byte @Nullable [] values,
      Stamp stamp,
      ChangeId base,
      ChangeKind kind) {
    this(key, schemaVersionId, values, stamp, base, kind, 0);
  }

  /** Returns a change that only names a row, for a lookup. */
  public static Change ofKey(RowKey key, int schemaVersionId) {
    return new Change(
        key, schemaVersionId, null, new Stamp(ChangeId.NONE, 0, 0, 0, 0), ChangeId.NONE);
  }

  public ChangeId id() {
    return stamp.id();
  }

  public Change withBase(ChangeId newBase) {
    return newBase.equals(base)
        ? this
        : new Change(key, schemaVersionId, values, stamp, newBase, kind);
  }

  public Change withUnchangedColumns(long mask) {
    return mask == unchangedColumns
        ? this
        : new Change(key, schemaVersionId, values, stamp, base, kind, mask);
  }

  public Change withStamp(Stamp newStamp) {
    return new Change(key, schemaVersionId, values, newStamp, base, kind);
  }

  public Change withValues(int newSchemaVersionId, byte @Nullable [] newValues) {
    return new Change(key, newSchemaVersionId, newValues, stamp, base, kind);
  }

  /**
   * Returns the same row as a change of {@code origin} without a base, which ranks below every
   * edit.
   */
  public Change demote(long origin, int tokenHolder) {
    return new Change(
        key,
        schemaVersionId,
        values,
        new Stamp(new ChangeId(origin, id().counter()), 0, stamp.editedAtMicros(), tokenHolder, 0),
        ChangeId.NONE,
        kind);
  }

  /**
   * Returns whether {@code changes} include a migration's transaction. It never shares a segment
   * with earlier transactions, because a receiver may need those before it can run the migration.
   */
  public static boolean containsMigration(List<Change> changes) {
    return changes.stream().anyMatch(change -> change.key.tableId() == MIGRATION_TABLE_ID);
  }

  /**
   * Returns whether {@code changes} must not be joined to earlier ones, because the receiver can
   * hold them back: a migration, or a token transfer whose base another office made.
   */
  public static boolean startsSegment(List<Change> changes) {
    return containsMigration(changes) || !findTransferBases(changes).isEmpty();
  }

  /** Returns whether it replaces another office's change. */
  public boolean hasForeignBase() {
    return base.counter() > 0 && base.getOfficeId() != id().getOfficeId();
  }

  /** Returns the bases of the token transfers in {@code changes} that other offices made. */
  public static VersionVector findTransferBases(List<Change> changes) {
    ListMultimap<Long, Long> countersByOrigin = ArrayListMultimap.create();
    for (Change change : changes) {
      if (change.mayBeTransfer() && change.hasForeignBase()) {
        countersByOrigin.put(change.base.origin(), change.base.counter());
      }
    }
    VersionVector.Builder bases = new VersionVector.Builder();
    countersByOrigin
        .asMap()
        .forEach(
            (origin, counters) ->
                bases.add(
                    origin, CounterSet.of(counters.stream().mapToLong(Long::longValue).toArray())));
    return bases.build();
  }

  public static long sumByteCounts(List<Change> changes) {
    long byteCount = 0;
    for (Change change : changes) {
      byteCount += change.getByteCount();
    }
    return byteCount;
  }

  /** Returns whether this may be a token transfer, which repeats the values of its base. */
  public boolean mayBeTransfer() {
    return stamp.mayBeTransfer() && !kind.isEdit();
  }

  /** Returns whether this gives the token to another office, which no edit does. */
  public boolean isReleaseOrGrant() {
    return stamp.tokenHolder() != 0 && stamp.tokenHolder() != id().getOfficeId();
  }

  public boolean isLink() {
    return schemaVersionId == LINK_SCHEMA_VERSION_ID;
  }

  public boolean isDelete() {
    return values == null;
  }

  /** Returns whether this moves the token of a key that no row can have, which format 2 allowed. */
  public boolean isInvalidTransfer() {
    return isNeverEdited() && !key.isInsertable();
  }

  /** Returns whether this moves the token of a key that never had a row. */
  public boolean isNeverEdited() {
    return stamp.editedAtMicros() == NEVER_EDITED_MICROS && isDelete();
  }

  /** Returns the size by which segments and batches are limited. */
  public int getByteCount() {
    return STAMP_BYTES + key.image().length + (values == null ? 0 : values.length);
  }

  public static Collection<List<Change>> groupByTable(List<Change> changes) {
    return changes.stream()
        .collect(Collectors.groupingBy(change -> change.key().tableId()))
        .values();
  }
}
