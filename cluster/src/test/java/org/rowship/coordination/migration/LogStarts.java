package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.VisibleVersionVector;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Makes the neighbors that lack an office's changes need a snapshot transfer. */
final class LogStarts {
  private LogStarts() {}

  /** Has the effect of a retention pass that deletes the whole log. */
  static void raiseLogStart(TestCluster cluster, String office) throws Exception {
    try (Connection connection = cluster.connectAsAdmin(office)) {
      VersionVector saved = VisibleVersionVector.readVersionVector(connection);
      Waits.waitUntilAsserted(
          () ->
              assertThat(VersionVectorStore.APPLIED.read(connection).containsAll(saved)).isTrue());
      cluster.kill(office, ProcessKind.AGENT);
      VersionVectorStore.LOG_START.append(connection, saved);
    }
    cluster.start(office, ProcessKind.AGENT);
  }
}
