package org.rowship.testing;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGConnection;
import org.rowship.cluster.LocalOffice;
import org.rowship.platform.database.Sql;

/** A superuser's connection for repeated queries, because a login costs more than most of them. */
final class PollingConnection implements AutoCloseable {
  private final LocalOffice office;
  private Connection connection;

  PollingConnection(LocalOffice office) {
    this.office = office;
  }

  /** Returns the first column of each row as text. After a failure, the next call reconnects. */
  List<String> queryStrings(String sql) throws SQLException {
    try {
      if (connection == null) {
        connection = office.connectAsAdmin();
        // A prepared statement would switch to binary results, some of whose texts differ.
        connection.unwrap(PGConnection.class).setPrepareThreshold(0);
      }
      return Sql.query(connection, sql, row -> row.getString(1));
    } catch (SQLException e) {
      close();
      throw e;
    }
  }

  @Override
  public void close() {
    try (Connection unused = connection) {
      connection = null;
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close the connection to " + office.getName(), e);
    }
  }
}
