package org.rowship.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** The version vector insert and the COMMIT are sent together, and their failures differ. */
class AppliedVersionVectorIT {
  private static final VersionVector ADDITION = VersionVector.of(7L << 48, CounterSet.of(1));

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE probe (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)");

  private final AppliedVersionVector applied = new AppliedVersionVector(VersionVector.EMPTY, true);

  @Test
  void commitsOnlyWithTheCurrentCatalogVersion() throws SQLException {
    long version = readCatalogVersion();
    try (Connection connection = cluster.connectAsAdmin("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "INSERT INTO probe VALUES (1)");
      assertThatThrownBy(() -> applied.commit(connection, ADDITION, version - 1))
          .isInstanceOf(RetryException.class);
      connection.rollback();
      assertThat(applied.getAfterCommits()).isEqualTo(VersionVector.EMPTY);

      Sql.execute(connection, "INSERT INTO probe VALUES (2)");
      applied.commit(connection, ADDITION, version);
      assertThat(cluster.queryStrings("head", "SELECT id FROM probe")).containsExactly("2");
      assertThat(applied.getAfterCommits()).isEqualTo(ADDITION);
    }
  }

  @Test
  void failedDeferredCheckCanBeRetried() throws SQLException {
    long version = readCatalogVersion();
    try (Connection connection = cluster.connectAsAdmin("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "INSERT INTO probe VALUES (3), (3)");
      assertThatThrownBy(() -> applied.commit(connection, ADDITION, version))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("duplicate key");
      assertThat(applied.getAfterCommits()).isEqualTo(VersionVector.EMPTY);
    }
  }

  @Test
  void waitingDeferredCheckDelaysNoReader() throws Exception {
    long version = readCatalogVersion();
    try (Connection connection = cluster.connectAsAdmin("head");
        Connection blocker = cluster.connectAsAdmin("head")) {
      Sql.execute(blocker, "BEGIN; INSERT INTO probe VALUES (4)");
      connection.setAutoCommit(false);
      Sql.execute(connection, "INSERT INTO probe VALUES (4)");
      FutureTask<Boolean> commit =
          new FutureTask<>(
              () -> {
                applied.commit(connection, ADDITION, version);
                return true;
              });
      new Thread(commit).start();
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted",
          1);
      assertThat(CompletableFuture.supplyAsync(applied::getAfterCommits))
          .succeedsWithin(TestCluster.TIMEOUT)
          .isEqualTo(VersionVector.EMPTY);
      Sql.execute(blocker, "ROLLBACK");
      commit.get();
      Sql.execute(blocker, "DELETE FROM probe WHERE id = 4");
    }
  }

  /** The COMMIT itself runs the query of a held cursor. */
  @Test
  void failedCommitIsNotRetried() throws SQLException {
    long version = readCatalogVersion();
    try (Connection connection = cluster.connectAsAdmin("head")) {
      connection.setAutoCommit(false);
      Sql.execute(
          connection,
          "DECLARE held CURSOR WITH HOLD FOR SELECT 1 / i FROM generate_series(0, 0) i");
      assertThatThrownBy(() -> applied.commit(connection, ADDITION, version))
          .isInstanceOf(IllegalStateException.class);
      assertThatThrownBy(applied::getAfterCommits).hasMessageContaining("unknown");
    }
  }

  private static long readCatalogVersion() throws SQLException {
    try (Connection connection = cluster.connectAsAdmin("head")) {
      return Sql.queryOne(
          connection, "SELECT count(*) FROM rowship.catalog_change", row -> row.getLong(1));
    }
  }
}
