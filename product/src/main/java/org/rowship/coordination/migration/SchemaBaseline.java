package org.rowship.coordination.migration;

/** The version of the network's schema that a joining office's database already has. */
public enum SchemaBaseline {
  /** The one that {@code init} saw, so the office runs all migrations. */
  INITIAL,
  /** The office runs none of the existing migrations. */
  CURRENT
}
