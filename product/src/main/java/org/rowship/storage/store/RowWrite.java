package org.rowship.storage.store;

import java.util.List;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.platform.database.RetryException;
import org.rowship.storage.catalog.Table;

/** A change of a locked key that continues the stored version, so it needs no comparison. */
public record RowWrite(Table table, Change change, Operation operation) {
  /** What a change does to the table. */
  public enum Operation {
    INSERT,
    /** Changes none of the {@link UniqueColumns}. */
    UPDATE,
    UPDATE_UNIQUE,
    DELETE,
    /** One of the {@link QueuedUpdates}, whose key can repeat and need not be locked. */
    QUEUED_UPDATE
  }

  /** Returns whether both need the same INSERT, UPDATE or DELETE. */
  public boolean hasStatementOf(RowWrite other) {
    return table.id() == other.table.id() && operation == other.operation;
  }

  static RetryException createSkipException(List<RowWrite> writes) {
    return new RetryException(
        "a change of %s was not written: its key was taken meanwhile, or an ENABLE ALWAYS or ENABLE REPLICA trigger skipped the row or modified its primary key; make such a trigger an ordinary one"
            .formatted(
                writes.stream()
                    .map(write -> write.table.name())
                    .distinct()
                    .collect(Collectors.joining(" or "))));
  }
}
