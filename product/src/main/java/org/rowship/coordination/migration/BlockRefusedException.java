package org.rowship.coordination.migration;

/** A migration's {@code DO} block or call cannot be replaced by its DDL. */
public final class BlockRefusedException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final String ddl;

  BlockRefusedException(String message, String ddl) {
    super(message);
    this.ddl = ddl;
  }

  /** Returns the statements that it ran at the head office, each with a line break at its end. */
  public String getDdl() {
    return ddl;
  }
}
