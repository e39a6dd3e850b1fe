package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Inserts and updates rows of the table {@code traffic}, and records what was committed. */
public final class LiveTraffic implements AutoCloseable {
  public static final String TABLES = "item: {}\ntraffic: {}";
  public static final String SCHEMA =
      "CREATE TABLE item (id bigint PRIMARY KEY, name text); CREATE TABLE traffic (id bigint PRIMARY KEY, edit_count int NOT NULL)";

  private static final int EDITS_PER_ROW = 3;

  private final TestCluster cluster;
  private final TaskGroup tasks = new TaskGroup();
  private final Map<Long, Integer> editCounts = new ConcurrentHashMap<>();
  private volatile SQLException failure;

  /** Returns once edits are flowing. The databases of {@code offices} must stay up. */
  public LiveTraffic(TestCluster cluster, String... offices) {
    this.cluster = cluster;
    for (String office : offices) {
      tasks.start("traffic-" + office, () -> writeRows(office));
    }
    Waits.waitUntilAsserted(() -> assertThat(editCounts).hasSizeGreaterThan(offices.length));
  }

  /** Stops, and checks that all {@code offices} get each edit, with equal copies and conflicts. */
  public void assertDelivered(List<String> offices) throws SQLException {
    close();
    assertThat((Object) failure).isNull();
    Waits.waitUntilAsserted(
        () -> {
          for (String office : offices) {
            assertThat(readEditCounts(office).entrySet().containsAll(editCounts.entrySet()))
                .as("%s has each committed edit", office)
                .isTrue();
            assertThat(readConflicts(office)).as(office).isEqualTo(readConflicts(offices.get(0)));
          }
          cluster.assertCopiesEqual(offices, List.of("item", "traffic"));
        });
    assertThat(
            cluster.queryLong(
                offices.get(0),
                "SELECT count(*) FROM rowship.conflict WHERE table_name LIKE '%traffic'"))
        .isZero();
  }

  public void assertDelivered() throws SQLException {
    assertDelivered(cluster.getOfficeNames());
  }

  @Override
  public void close() {
    tasks.close();
  }

  private List<String> readConflicts(String office) throws SQLException {
    return cluster.queryStrings(
        office,
        "SELECT concat_ws(' ', conflict_id, losing_row) FROM rowship.conflict WHERE state = 'open' ORDER BY 1");
  }

  private Map<Long, Integer> readEditCounts(String office) throws SQLException {
    Map<Long, Integer> counts = new ConcurrentHashMap<>();
    try (Connection connection = cluster.connect(office)) {
      Sql.forEachRow(
          connection,
          "SELECT id, edit_count FROM traffic",
          row -> counts.put(row.getLong(1), row.getInt(2)));
    }
    return counts;
  }

  private void writeRows(String office) throws InterruptedException {
    try (Connection connection = cluster.connect(office)) {
      while (true) {
        long key =
            Sql.queryOne(
                connection,
                "INSERT INTO traffic VALUES (rowship.next_key(), 0) RETURNING id",
                row -> row.getLong(1));
        for (int count = 0; count < EDITS_PER_ROW; count++) {
          Sql.update(
              connection, "UPDATE traffic SET edit_count = edit_count + 1 WHERE id = ?", key);
        }
        editCounts.put(key, EDITS_PER_ROW);
        Thread.sleep(20);
      }
    } catch (SQLException e) {
      failure = e;
    }
  }

  /** Returns a cluster with these tables and {@code itemCount} items named 'seed'. */
  public static TestCluster createCluster(String offices, int itemCount) {
    return new TestCluster(offices, TABLES, SCHEMA)
        .withSeed(
            "INSERT INTO item SELECT i, 'seed' FROM generate_series(1, %s) i".formatted(itemCount));
  }
}
