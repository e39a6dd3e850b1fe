package org.rowship.storage.catalog;

/**
 * A foreign key as SQL text. The names are quoted.
 *
 * @param clause starts with {@code FOREIGN KEY}, and has no {@code NOT VALID}
 */
public record ForeignKeyDefinition(String tableName, String name, String clause) {
  /** Ignores the name, and the quotes, which depend on the version of PostgreSQL. */
  public boolean isEquivalentTo(ForeignKeyDefinition other) {
    return getIdentity().equals(other.getIdentity());
  }

  /** Returns how to add this key at the office {@code officeName}, which lacks it. */
  public String describeRemedy(String officeName) {
    return "at %s, run: ALTER TABLE %s ADD CONSTRAINT %s %s; if an orphan fails that statement, first insert its parent, or change or delete the orphan"
        .formatted(officeName, tableName, name, clause);
  }

  private String getIdentity() {
    return (tableName + " " + clause).replace("\"", "");
  }
}
