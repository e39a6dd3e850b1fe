package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** An application at one office. Each statement runs on a new connection. */
record TokenClient(TestCluster cluster, String office) {
  static String createCall(String table, String key, String timeout) {
    return "CALL rowship.acquire_token(%s, %s, '%s')"
        .formatted(Sql.quoteLiteral(table), Sql.quoteLiteral(key), timeout);
  }

  /** Returns a JSON array of keys with the one column {@code id}. */
  static String formatKeys(int... ids) {
    return Arrays.stream(ids).mapToObj(id -> "{\"id\": " + id + "}").toList().toString();
  }

  void acquire(String table, String key) throws SQLException {
    execute(createCall(table, key, "90 s"));
  }

  void execute(String script) throws SQLException {
    cluster.execute(office, script);
  }

  CompletableFuture<Void> executeAsync(String script) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            execute(script);
          } catch (SQLException e) {
            throw new CompletionException(e);
          }
        },
        task -> new Thread(task).start());
  }

  void assertRefused(String script, String expectedMessage) {
    assertFailure(script, "RS001", expectedMessage);
  }

  void assertTimesOut(String table, String key, String expectedMessage) {
    assertFailure(createCall(table, key, "1500 ms"), "RS002", expectedMessage);
  }

  void assertFailure(String script, String expectedState, String expectedMessage) {
    assertThatThrownBy(() -> execute(script), script)
        .hasMessageContaining(expectedMessage)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(expectedState));
  }
}
