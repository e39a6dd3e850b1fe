package org.rowship.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.Loser;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.ConflictStore;
import org.rowship.testing.TestCluster;

/**
 * Two offices take turns while the head office is cut off, so its backlogs depend on each other.
 */
class InterleavedBacklogIT {
  private static final int TURN_COUNT = 60;
  private static final int ROW_COUNT = 150;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "stock: {}\nbooking: {}",
              """
              CREATE TABLE stock (id int PRIMARY KEY, quantity int);
              CREATE TABLE booking (turn int, number int, door int UNIQUE, PRIMARY KEY (turn, number))
              """)
          .withSeed("INSERT INTO stock SELECT generate_series(1, " + ROW_COUNT + "), 0");

  @Test
  void appliesRowsAndUniqueValuesThatOfficesPassedToEachOther() throws Exception {
    cluster.cutLink("hub-1");
    for (int turn = 0; turn < TURN_COUNT; turn++) {
      String office = turn % 2 == 0 ? "hub-1" : "depot-1";
      cluster.waitUntilValue(office, "SELECT quantity FROM stock WHERE id = 1", turn);
      cluster.execute(
          office,
          """
          BEGIN; UPDATE stock SET quantity = quantity + 1; UPDATE booking SET door = NULL WHERE door > 0;
          INSERT INTO booking SELECT %s, n, n FROM generate_series(1, 50) n; COMMIT
          """
              .formatted(turn));
    }
    cluster.healLink("hub-1");
    cluster.waitUntilConverged();

    assertThat(cluster.queryStrings("head", "SELECT DISTINCT quantity FROM stock"))
        .containsExactly(String.valueOf(TURN_COUNT));
    assertThat(cluster.queryString("head", "SELECT (count(*), count(door)) FROM booking"))
        .isEqualTo("(" + 50 * TURN_COUNT + ",50)");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict")).isZero();
  }

  /** Each odd version of one row is an unreported loser, and each even one is missing. */
  @Test
  void mergeReadsFewOfARowsMissingBasesAndLosers() throws SQLException {
    RowKey key = new RowKey(7, new byte[] {1});

    try (Connection connection = cluster.connectAsAdmin("head")) {
      Sql.execute(
          connection,
          """
          BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL plan_cache_mode = force_generic_plan;
          INSERT INTO rowship.missing_base SELECT 9, n, n, 7, '\\x01' FROM generate_series(2, 2000, 2) n;
          INSERT INTO rowship.conflict_entry (origin, counter, version, edited_at, token_epoch, token_holder, table_id, key,
            conflict_id, is_head, is_reported, shape_id, row_key)
          SELECT 8, n, n, now(), 0, 0, 7, '\\x01', n, true, false, 1, '{}' FROM generate_series(1, 1999, 2) n
          """);
      long startCount = countReadEntries(connection);
      ConflictStore store = new ConflictStore(connection);
      List<Change> arrived =
          List.of(
              ConflictStore.createMissingBase(key, 1, new ChangeId(9, 2), 2),
              ConflictStore.createMissingBase(key, 1, new ChangeId(9, 2000), 2000));

      List<Change> bases = store.readAffectedBases(arrived.subList(0, 1), arrived);
      List<Loser> losers = store.readAffectedStamps(arrived, bases);

      assertThat(bases).map(base -> base.stamp().version()).contains(2L, 2000L, 1998L);
      assertThat(losers).map(loser -> loser.change().stamp().version()).containsExactly(1999L);
      assertThat(countReadEntries(connection) - startCount).isLessThan(20);
    }
  }

  private static long countReadEntries(Connection connection) throws SQLException {
    return Sql.queryLong(
        connection,
        """
        SELECT sum(pg_stat_get_xact_tuples_returned(indexrelid))::bigint FROM pg_index
        WHERE indrelid IN ('rowship.missing_base'::regclass, 'rowship.conflict_entry'::regclass)
        """);
  }
}
