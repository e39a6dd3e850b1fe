package org.rowship.core.topology;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The current and the former fallbacks of all offices. It is immutable. */
public final class Fallbacks {
  private static final Comparator<FallbackRow> ROW_ORDER =
      Comparator.comparingInt(FallbackRow::officeId)
          .thenComparingInt(FallbackRow::revision)
          .thenComparing(row -> !row.isDefault())
          .thenComparingLong(FallbackRow::id);

  public static final Fallbacks NONE = new Fallbacks(List.of());

  private final List<FallbackRow> rows;
  private final Map<Integer, FallbackRow> currentRowsByOfficeId = new TreeMap<>();
  private final ImmutableSetMultimap<Integer, FallbackRow> rowsByNamedId;

  public Fallbacks(Collection<FallbackRow> rows) {
    this.rows = rows.stream().distinct().sorted(ROW_ORDER).toList();
    this.rows.forEach(row -> currentRowsByOfficeId.put(row.officeId(), row));
    ImmutableSetMultimap.Builder<Integer, FallbackRow> index = ImmutableSetMultimap.builder();
    for (FallbackRow row : this.rows) {
      index.put(row.officeId(), row);
      row.fallbackIds().forEach(id -> index.put(id, row));
    }
    rowsByNamedId = index.build();
  }

  /** Returns the current and former rows of {@code officeId}, and those with it as a fallback. */
  public Collection<FallbackRow> getRowsNaming(int officeId) {
    return rowsByNamedId.get(officeId);
  }

  /** Returns the rows in force and the replaced ones. */
  public List<FallbackRow> getRows() {
    return rows;
  }

  public FallbackRow getCurrentRow(int officeId) {
    FallbackRow row = currentRowsByOfficeId.get(officeId);
    return row == null ? FallbackRow.ofDefault(officeId) : row;
  }

  public boolean isReplaced(FallbackRow row) {
    return !row.equals(getCurrentRow(row.officeId()));
  }

  public Fallbacks addRows(Collection<FallbackRow> newRows) {
    return new Fallbacks(Stream.concat(rows.stream(), newRows.stream()).toList());
  }

  /**
   * Adds {@code saved} if it is newer than the rows of its office. An office whose database is
   * restored or emptied then still dials its fallbacks. Those admit it only by their own rows.
   */
  public Fallbacks addSavedRow(@Nullable FallbackRow saved) {
    if (saved == null) {
      return this;
    }
    FallbackRow current = currentRowsByOfficeId.get(saved.officeId());
    return current == null || current.revision() < saved.revision()
        ? addRows(List.of(saved))
        : this;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Fallbacks fallbacks && rows.equals(fallbacks.rows);
  }

  @Override
  public int hashCode() {
    return rows.hashCode();
  }

  @Override
  public String toString() {
    return rows.toString();
  }
}
