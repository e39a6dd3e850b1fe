package org.rowship.platform.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.TableWriters;

/**
 * A table to replicate.
 *
 * @param name as written in SQL; an unqualified name is in the schema {@code public}
 * @param token whether rows are protected by edit tokens
 * @param tokenCondition an SQL condition on the inserted row that limits the protection
 */
public record TableConfig(
    String name,
    boolean token,
    @Nullable String tokenCondition,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) ScopeConfig scope,
    TableWriters writers) {
  /**
   * The JSON of a shared table has no {@code scope}, and that of format 3 has no {@code writers}.
   */
  public TableConfig {
    scope = Objects.requireNonNullElse(scope, ScopeConfig.NONE);
    writers = Objects.requireNonNullElse(writers, TableWriters.ALL);
  }

  /** Creates a table that every office may write. */
  public TableConfig(
      String name, boolean token, @Nullable String tokenCondition, ScopeConfig scope) {
    this(name, token, tokenCondition, scope, TableWriters.ALL);
  }

  /** Creates a shared table. */
  public TableConfig(String name, boolean token, @Nullable String tokenCondition) {
    this(name, token, tokenCondition, ScopeConfig.NONE);
  }
}
