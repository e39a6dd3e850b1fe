package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.token.TokenMessage;
import org.rowship.core.token.TokenMessage.RecallStatus;
import org.rowship.core.token.WaitCause;
import org.rowship.storage.catalog.OfficeReleases;

/** Keeps the wait cause {@code HELD} from offices of format version 1, which cannot decode it. */
final class Format1Messages {
  private Format1Messages() {}

  /** The manager relays a holder's cause to any requester, so all offices must know it. */
  static void replaceNewCauses(Connection connection, List<TokenMessage> messages)
      throws SQLException {
    if (messages.stream().anyMatch(message -> !downgradeMessage(message).equals(message))
        && !OfficeReleases.findOutdatedOffices(connection, 2).isEmpty()) {
      messages.replaceAll(Format1Messages::downgradeMessage);
    }
  }

  private static TokenMessage downgradeMessage(TokenMessage message) {
    return message instanceof RecallStatus status && status.cause().kind() == WaitCause.Kind.HELD
        ? new RecallStatus(
            status.key(), new WaitCause(WaitCause.Kind.RESERVED, status.cause().officeId()))
        : message;
  }
}
