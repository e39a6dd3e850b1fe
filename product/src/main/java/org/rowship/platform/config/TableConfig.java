package org.rowship.platform.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
    @JsonInclude(JsonInclude.Include.NON_EMPTY) ScopeConfig scope) {
  /** The JSON of a shared table has no {@code scope}. */
  public TableConfig {
    scope = Objects.requireNonNullElse(scope, ScopeConfig.NONE);
  }

  /** Creates a shared table. */
  public TableConfig(String name, boolean token, @Nullable String tokenCondition) {
    this(name, token, tokenCondition, ScopeConfig.NONE);
  }
}
