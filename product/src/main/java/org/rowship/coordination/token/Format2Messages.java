package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.token.TokenMessage;
import org.rowship.core.token.TokenMessage.RecallStatus;
import org.rowship.core.token.TokenMessage.Request;
import org.rowship.core.token.TokenMessage.RequestStatus;
import org.rowship.core.token.WaitCause;
import org.rowship.storage.catalog.OfficeReleases;

/**
 * Keeps {@link Request#rowAuthorId} and the wait cause {@code FAILED} from an office before format
 * 3, which cannot decode them.
 */
final class Format2Messages {
  private Format2Messages() {}

  static void downgradeMessages(
      Connection connection, String receiverName, List<TokenMessage> messages) throws SQLException {
    if (messages.stream().anyMatch(message -> !downgradeMessage(message).equals(message))
        && OfficeReleases.findOutdatedOffices(connection, 3).contains(receiverName)) {
      messages.replaceAll(Format2Messages::downgradeMessage);
    }
  }

  private static TokenMessage downgradeMessage(TokenMessage message) {
    if (message instanceof Request request) {
      return new Request(request.key(), request.epoch(), request.leaseMillis(), 0);
    } else if (message instanceof RecallStatus status) {
      return new RecallStatus(status.key(), downgradeCause(status.cause()));
    } else if (message instanceof RequestStatus status) {
      return new RequestStatus(status.key(), downgradeCause(status.cause()));
    }
    return message;
  }

  private static WaitCause downgradeCause(WaitCause cause) {
    return cause.kind() == WaitCause.Kind.FAILED
        ? new WaitCause(WaitCause.Kind.PENDING, cause.officeId())
        : cause;
  }
}
