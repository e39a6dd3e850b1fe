package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.token.TokenMessage;
import org.rowship.core.token.TokenMessage.Request;
import org.rowship.storage.catalog.OfficeReleases;

/** Keeps {@link Request#rowAuthorId} from a manager before format 3, which cannot decode it. */
final class Format2Messages {
  private Format2Messages() {}

  static void removeRowAuthors(
      Connection connection, String managerName, List<TokenMessage> messages) throws SQLException {
    if (messages.stream().anyMatch(message -> !downgradeMessage(message).equals(message))
        && OfficeReleases.findOutdatedOffices(connection, 3).contains(managerName)) {
      messages.replaceAll(Format2Messages::downgradeMessage);
    }
  }

  private static TokenMessage downgradeMessage(TokenMessage message) {
    return message instanceof Request request
        ? new Request(request.key(), request.epoch(), request.leaseMillis(), 0)
        : message;
  }
}
