package org.rowship.simulation.admission;

import com.google.common.collect.ImmutableSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeRow;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** A model of {@code rowship.office} and {@code rowship.office_move}: the edits that it has. */
record TreeDatabase(ImmutableSet<Edit> edits) {
  static final TreeDatabase EMPTY = new TreeDatabase(ImmutableSet.of());

  /** Of concurrent edits of a row, the one with the higher version wins. */
  record Edit(OfficeRow row, int version) {}

  TreeDatabase withEdits(Set<Edit> added) {
    return edits.containsAll(added)
        ? this
        : new TreeDatabase(ImmutableSet.<Edit>builder().addAll(edits).addAll(added).build());
  }

  TreeDatabase withEdit(Office office, boolean refusesLateEdits, long origin, long counter) {
    int version = streamEdits(office.id()).mapToInt(Edit::version).max().orElse(0) + 1;
    return withEdits(
        Set.of(new Edit(new OfficeRow(office, origin, counter, refusesLateEdits), version)));
  }

  VersionVector getVersionVector() {
    VersionVector.Builder changes = new VersionVector.Builder();
    edits.forEach(
        edit -> changes.add(VersionVector.of(new ChangeId(edit.row.origin(), edit.row.counter()))));
    return changes.build();
  }

  /**
   * Reads as {@code OfficeTable} does: a retirement and a refusal outlast the row that had them.
   */
  List<OfficeRow> readRows(boolean hasRefusalRows) {
    return edits.stream()
        .map(edit -> edit.row.office().id())
        .distinct()
        .sorted()
        .map(id -> readRow(id, hasRefusalRows))
        .toList();
  }

  private OfficeRow readRow(int id, boolean hasRefusalRows) {
    OfficeRow winner =
        streamEdits(id)
            .max(Comparator.comparing(Edit::version).thenComparing(edit -> edit.row.origin()))
            .orElseThrow()
            .row;
    Office office = winner.office();
    boolean isRetired = streamEdits(id).anyMatch(edit -> edit.row.office().retired());
    return new OfficeRow(
        new Office(id, office.name(), office.parentId(), office.address(), isRetired),
        winner.origin(),
        winner.counter(),
        winner.refusesLateEdits()
            || (isRetired && !office.retired())
            || (hasRefusalRows && streamEdits(id).anyMatch(edit -> edit.row.refusesLateEdits())));
  }

  private Stream<Edit> streamEdits(int id) {
    return edits.stream().filter(edit -> edit.row.office().id() == id);
  }
}
