package org.rowship.core.token;

import java.util.function.IntFunction;

/** Why a token has not arrived, and the office that this depends on. */
public record WaitCause(Kind kind, int officeId) {
  /** The name is on the wire. */
  public enum Kind {
    PENDING("its request is pending at %s"),
    MANAGER_SILENT("the token manager at %s has not answered"),
    HOLDER_SILENT("its holder %s has not answered the recall"),
    SUSPENDED("it is at %s, whose tokens are suspended since a database start"),
    LOCKED("an open transaction at its holder %s has locked the row"),
    FAILED("its transfer fails at %s, whose agent has logged the error"),
    RESERVED("it is at %s, which has not finished its turn"),
    HELD("a session at %s holds it with acquire_table_tokens"),
    IN_TRANSIT("it is in transit behind other changes of %s");

    private final String format;

    Kind(String format) {
      this.format = format;
    }
  }

  public String describe(IntFunction<String> officeNames) {
    return kind.format.formatted(officeNames.apply(officeId));
  }
}
