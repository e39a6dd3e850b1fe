package org.rowship.platform.link;

import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.FatalAgentException;

/**
 * What an agent tells its neighbors when it closes all links. It is text, so that each release can
 * show it.
 */
public final class StopReason {
  private static final String DATABASE_DOWN = "its database is down";

  private StopReason() {}

  /** {@code failure} is null for an orderly stop. */
  static String describeFailure(@Nullable Throwable failure) {
    if (failure == null) {
      return "the agent is stopping";
    } else if (SqlStates.isServerUnavailable(failure)) {
      return DATABASE_DOWN;
    }
    return (failure instanceof FatalAgentException
            ? "the agent has stopped and needs an operator: "
            : "the agent restarts after a failure: ")
        + failure.getMessage();
  }

  public static boolean isDatabaseDown(@Nullable String closeReason) {
    return (Connection.CLOSED_BY_PEER + DATABASE_DOWN).equals(closeReason);
  }
}
