package org.rowship.core.conflict;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.topology.TableWriters;

/**
 * Decides which received changes violate a table's list of writers. Each new list starts a schema
 * version, so a change is judged by the list that its origin had when it saved the change.
 *
 * @param writersBySchemaVersionId omits the schema versions without a list
 */
public record WriterRule(Map<Integer, TableWriters> writersBySchemaVersionId) {
  /** {@code changes} must have the schema versions of their origins. */
  public List<Change> findViolations(List<Change> changes) {
    return writersBySchemaVersionId.isEmpty()
        ? List.of()
        : changes.stream().filter(this::isViolation).toList();
  }

  /**
   * Only an application's edit can violate a list. Any office creates token transfers and the
   * replacements of {@link SetAsideRule}, and publishes demoted changes, which have version 0.
   */
  private boolean isViolation(Change change) {
    return change.kind().isEdit()
        && change.stamp().version() > 0
        && !getWriters(change).admitsOffice(change.id().getOfficeId());
  }

  public TableWriters getWriters(Change change) {
    return writersBySchemaVersionId.getOrDefault(change.schemaVersionId(), TableWriters.ALL);
  }

  /**
   * Returns whether applying {@code violation} would write it to the table. Once the {@code stored}
   * winner outranks it, it is applied as a conflict's loser, which keeps its values.
   */
  public static boolean wouldWin(Change violation, @Nullable Stamp stored) {
    return stored == null || violation.stamp().compareTo(stored) > 0;
  }
}
