package org.rowship.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

class CommitSamplerIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}", "item: {}", "CREATE TABLE item (id int PRIMARY KEY)");

  @Test
  void sampleFlushesTheWalAndLeavesNoSessionState() throws Exception {
    try (Connection connection = cluster.connect("head")) {
      Sql.execute(connection, "SET synchronous_commit = off");
      String startLsn = Sql.queryString(connection, "SELECT pg_current_wal_insert_lsn()::text");
      long startNanos = System.nanoTime();

      long commitMicros = CommitSampler.measureCommitMicros(connection);

      assertThat(commitMicros).isBetween(1L, (System.nanoTime() - startNanos) / 1000);
      assertThat(
              Sql.queryBoolean(
                  connection, "SELECT pg_current_wal_flush_lsn() > ?::pg_lsn", startLsn))
          .isTrue();
      assertThat(Sql.queryString(connection, "SHOW synchronous_commit")).isEqualTo("off");
    }
  }
}
