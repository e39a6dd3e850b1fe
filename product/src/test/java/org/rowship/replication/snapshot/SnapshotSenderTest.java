package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.route.RouteTable;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.Marks;

class SnapshotSenderTest {
  private static final VersionVector SINCE =
      VersionVector.of(1L << 48, CounterSet.of(new long[] {1}));
  private static final VersionVector COVERED =
      VersionVector.of(1L << 48, CounterSet.of(new long[] {1, 2}));
  private static final Topology CHAIN =
      new Topology(
          List.of(
              new Office(1, "head", 0, "localhost:1", false),
              new Office(2, "hub", 1, "localhost:2", false),
              new Office(3, "depot", 2, null, false)));

  private long nowNanos;

  private record MapStore(Map<Integer, SnapshotHeader> headers) implements SnapshotStore {
    @Override
    public Map<Integer, SnapshotHeader> readHeaders() {
      return Map.copyOf(headers);
    }

    @Override
    public void assignSnapshot(int officeId, SnapshotHeader header) {
      headers.put(officeId, header);
    }

    @Override
    public void deleteEntry(int officeId) {
      headers.remove(officeId);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 1, true", "false, 60, false", "true, 1, false"})
  void keepsMergedSnapshotBrieflyForNeighbor(
      boolean hasDepotMerged, int elapsedSeconds, boolean isKept) throws SQLException {
    Marks marks =
        new Marks(
            Map.of(
                1,
                Mark.START.withVersionVector(COVERED),
                3,
                Mark.START.withVersionVector(hasDepotMerged ? COVERED : SINCE)));
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    SnapshotSender sender =
        new SnapshotSender(
            new TransferContext(
                2,
                null,
                new AppliedVersionVector(COVERED, true),
                marks,
                new RouteTable(2, () -> CHAIN),
                null,
                ticker),
            null);
    MapStore store = new MapStore(new HashMap<>());
    store.assignSnapshot(
        2, new SnapshotHeader(SINCE, COVERED, 1, 1, new ChunkedPayload(7, 1, 100), true));

    sender.deleteFinishedSnapshots(store);
    nowNanos = TimeUnit.SECONDS.toNanos(elapsedSeconds);
    sender.deleteFinishedSnapshots(store);

    assertThat(store.headers().containsKey(2)).isEqualTo(isKept);
  }
}
