package org.rowship.app.console;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.postgresql.util.PSQLException;
import org.rowship.platform.admin.Access;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.routing.Endpoint;

/** Serves console requests, each on a connection of its own, so that none is kept open. */
record ConsoleDatabase(AdminServer admin, Database database) {
  /** Below the page's timeout, so that a request that it abandons does not keep a connection. */
  private static final String TIMEOUTS = "SET statement_timeout = '25s'; SET lock_timeout = '2s'";

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  @FunctionalInterface
  interface Handler<Q, R> {
    R handle(Connection connection, Q request) throws SQLException;
  }

  <Q, R> void register(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
    admin.register(endpoint, Access.CONSOLE, request -> handleRequest(handler, request));
  }

  private <Q, R> R handleRequest(Handler<Q, R> handler, Q request)
      throws SQLException, AdminException {
    try (Connection connection = database.connect()) {
      connection.setNetworkTimeout(Runnable::run, (int) READ_TIMEOUT.toMillis());
      Sql.execute(connection, TIMEOUTS);
      return handler.handle(connection, request);
    } catch (PSQLException e) {
      if (SqlStates.isServerUnavailable(e)) {
        throw AdminException.createUnavailable("the database is down: " + e.getMessage());
      }
      throw e.getServerErrorMessage() == null
          ? e
          : new SQLException(e.getServerErrorMessage().getMessage(), e.getSQLState(), e);
    }
  }
}
