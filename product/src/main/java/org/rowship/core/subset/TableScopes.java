package org.rowship.core.subset;

import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;

/** The scopes of the tables that an office replicates, or has replicated. */
@FunctionalInterface
public interface TableScopes {
  /** Returns null if the migration that adds the table of {@code change} has not run here. */
  @Nullable Scope findScope(Change change);
}
