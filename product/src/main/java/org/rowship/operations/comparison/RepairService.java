package org.rowship.operations.comparison;

import com.google.common.collect.Maps;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.operations.comparison.ComparisonProtocol.HeadSlice;
import org.rowship.operations.comparison.ComparisonProtocol.ReadHeads;
import org.rowship.operations.comparison.ComparisonProtocol.Repair;
import org.rowship.operations.comparison.ComparisonProtocol.Texts;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.replication.apply.Applier;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.RowPartitioner;
import org.rowship.storage.store.WinnerReader;

/** Copies rows from the source office's snapshot to the office that is repaired. */
final class RepairService {
  private static final int SLICE_BYTES = 256 << 10;
  private static final int MAX_KEY_COUNT = 1000;
  private static final int MAX_ATTEMPT_COUNT = 6;

  private final Rpc rpc;
  private final Applier applier;

  RepairService(Rpc rpc, Applier applier) {
    this.rpc = rpc;
    this.applier = applier;
  }

  /**
   * Encodes one block of heads for the first keys. The snapshot makes each call's block the same.
   */
  static HeadSlice readHeads(OfficeSnapshot snapshot, ReadHeads request) throws SQLException {
    SchemaVersion table = snapshot.getScannedSchemaVersion();
    Connection connection = snapshot.getConnection();
    List<Change> keys = snapshot.getQueries().toChanges(request.keys());
    WinnerReader.Group group =
        new WinnerReader(connection, table)
            .readFirstGroup(
                RowPartitioner.partitionKeys(keys, RepairJob.measureLosers(connection, table, keys))
                    .get(0));
    List<Change> heads =
        RepairJob.readHeads(connection, group).stream()
            .filter(head -> snapshot.getQueries().isCompared(head.key()))
            .toList();
    byte[] block = heads.isEmpty() ? new byte[0] : BlockCodec.encode(heads);
    int end = Math.min(block.length, request.offset() + SLICE_BYTES);
    return new HeadSlice(
        group.keys().size(), Arrays.copyOfRange(block, request.offset(), end), end == block.length);
  }

  /** Returns the keys that were repaired. */
  Texts repairRows(HeadQueries scanQueries, Repair request)
      throws RpcException, InterruptedException, SQLException {
    List<String> repairedKeys = new ArrayList<>();
    List<String> keys = List.copyOf(request.expected().keySet());
    while (!keys.isEmpty()) {
      ByteArrayOutputStream block = new ByteArrayOutputStream();
      HeadSlice slice;
      do {
        ReadHeads read =
            new ReadHeads(
                request.source(),
                keys.subList(0, Math.min(keys.size(), MAX_KEY_COUNT)),
                block.size());
        slice =
            rpc.call(
                request.source().officeId(),
                ComparisonProtocol.READ_HEADS,
                read,
                Duration.ofMillis(request.source().timeoutMillis()));
        block.writeBytes(slice.bytes());
      } while (!slice.last());
      List<String> blockKeys = keys.subList(0, slice.keyCount());
      RepairJob job =
          new RepairJob(
              scanQueries,
              Maps.toMap(blockKeys, key -> Objects.requireNonNull(request.expected().get(key))),
              block.size() == 0 ? List.of() : BlockCodec.decode(block.toByteArray()),
              request.source().officeId(),
              request.unproven());
      runJob(job);
      repairedKeys.addAll(job.getRepairedKeys());
      keys = keys.subList(slice.keyCount(), keys.size());
    }
    return new Texts(repairedKeys);
  }

  private void runJob(RepairJob job) throws InterruptedException, SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        applier.runExclusively(job).get();
        return;
      } catch (ExecutionException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw new SQLException("the repair failed: " + e.getMessage(), e);
        }
      }
    }
  }
}
