package org.rowship.coordination.enrolment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** An office joins a network whose migrations exceed the size limit of a message. */
class LongHistoryJoinIT {
  private static final String HISTORY =
      "SELECT string_agg(md5(encoded), '' ORDER BY version) FROM rowship.migration";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\nhub: {id: 2, parent: head}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY)");

  @TempDir Path directory;

  @Test
  void joinedOfficeHasEachMigration() throws Exception {
    Random random = new Random(1);
    byte[] comment = new byte[125_000];
    for (int index = 0; index < 18; index++) {
      random.nextBytes(comment);
      cluster
          .applyMigration("COMMENT ON TABLE item IS '" + HexFormat.of().formatHex(comment) + "'")
          .assertSuccess();
    }
    Path invitation =
        Files.writeString(
            directory.resolve("invitation"),
            cluster
                .runCommand("office", "invite", "depot", "--id=3", "--parent=hub")
                .assertSuccess()
                .stdout());
    String url =
        cluster.getOffice("hub").getServer().getAdminUrl().replaceFirst("/\\w+(\\?|$)", "/depot$1");
    CommandResult.runRowship(
            "join", "--invitation=" + invitation, "--directory=" + directory, "--database=" + url)
        .assertSuccess();
    try (Connection depot = new Database(url).connectWithDefaults()) {
      assertThat(Sql.queryString(depot, HISTORY))
          .hasSize(18 * 32)
          .isEqualTo(cluster.queryString("head", HISTORY));
    }
  }
}
