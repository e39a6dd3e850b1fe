package org.rowship.platform.config;

import org.jspecify.annotations.Nullable;

/**
 * A table to replicate.
 *
 * @param name as written in SQL; an unqualified name is in the schema {@code public}
 * @param token whether rows are protected by edit tokens
 * @param tokenCondition an SQL condition on the inserted row that limits the protection
 */
public record TableConfig(String name, boolean token, @Nullable String tokenCondition) {}
