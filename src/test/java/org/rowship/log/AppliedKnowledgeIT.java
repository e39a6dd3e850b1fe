package org.rowship.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.apply.RetryException;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.database.Sql;
import org.rowship.testing.TestCluster;

/** The knowledge insert and the COMMIT are sent together, and their failures differ. */
class AppliedKnowledgeIT {
  private static final Knowledge ADDITION = Knowledge.of(7L << 48, CounterSet.of(1));

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE probe (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)");

  private final AppliedKnowledge applied = new AppliedKnowledge(Knowledge.EMPTY, true);

  @Test
  void commitsOnlyWithTheCurrentCatalogVersion() throws SQLException {
    long version = readCatalogVersion();
    try (Connection connection = cluster.connectAsAdmin("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "INSERT INTO probe VALUES (1)");
      assertThatThrownBy(() -> applied.commit(connection, ADDITION, version - 1))
          .isInstanceOf(RetryException.class);
      connection.rollback();
      assertThat(applied.getAfterCommits()).isEqualTo(Knowledge.EMPTY);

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
      assertThat(applied.getAfterCommits()).isEqualTo(Knowledge.EMPTY);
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
