package org.rowship.coordination.token;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.codec.ParsedBlock;
import org.rowship.core.segment.Segment;
import org.rowship.core.token.ManagerChannel;
import org.rowship.core.token.TransferGate;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.apply.ChangeDeferrer;
import org.rowship.replication.apply.SegmentGate;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.SegmentStore;

/** Finds the token transfers in received segments for a {@link TransferGate}. Thread-safe. */
public final class TokenGate implements SegmentGate, ChangeDeferrer {
  private final SegmentStore store;
  private final BooleanSupplier hasProtectedTables;
  private final Supplier<Topology> topology;
  private final TransferGate gate;

  /** The last segment of each channel, so that one that waits is decoded once. */
  private final Map<Integer, Inspection> inspections = new HashMap<>();

  private record Inspection(VersionVector changes, VersionVector bases) {}

  public TokenGate(
      SegmentStore store,
      BooleanSupplier hasProtectedTables,
      IntPredicate hasTokenCondition,
      Supplier<Topology> topology,
      Set<Integer> formerManagerIds) {
    this.store = store;
    this.hasProtectedTables = hasProtectedTables;
    this.topology = topology;
    gate = new TransferGate(topology.get().getHead().id(), formerManagerIds, hasTokenCondition);
  }

  @Override
  public synchronized @Nullable String findWaitCause(Segment next, VersionVector applied)
      throws SQLException {
    if (next.rowCount() == 0 || !hasProtectedTables.getAsBoolean()) {
      return null;
    }
    Inspection inspection = inspectSegment(next);
    VersionVector missing =
        gate.findMissingBases(next.getChannel(), inspection.changes, inspection.bases, applied);
    return missing.isEmpty()
        ? null
        : missing.countByOffice().keySet().stream()
            .map(topology.get()::getName)
            .collect(Collectors.joining(", ", "a token transfer waits for the changes of ", ""));
  }

  /** A transfer usually follows its base within milliseconds, so the first must be overdue. */
  @Override
  public synchronized Segment deferChanges(Segment next, VersionVector applied, boolean isOverdue)
      throws SQLException {
    if (!(isOverdue || gate.hasDeferredTransfers())
        || next.block().length == 0
        || applied.containsAll(inspectSegment(next).bases)) {
      return next;
    }
    List<Change> changes = next.decodeBlock();
    List<Change> rest = gate.deferTransfers(next.getChannel(), changes, applied);
    if (rest.size() == changes.size()) {
      return next;
    }
    CounterSet deferred = Segment.collectCounters(changes).subtract(Segment.collectCounters(rest));
    return Segment.ofChanges(next.origin(), next.counters().subtract(deferred), rest)
        .withDependencyVector(next.dependencyVector());
  }

  @Override
  public synchronized @Nullable Segment findReadyChanges(
      int channel, VersionVector excluded, VersionVector applied) {
    List<Change> ready = gate.findReadyTransfers(channel, id -> !excluded.contains(id), applied);
    return ready.isEmpty()
        ? null
        : Segment.ofChanges(ready.get(0).id().origin(), Segment.collectCounters(ready), ready);
  }

  synchronized ManagerChannel getManagerChannel(Set<RowKey> keys, VersionVector applied) {
    return gate.getManagerChannel(keys, applied);
  }

  synchronized VersionVector getAwaitedBases(VersionVector applied) {
    return gate.getAwaitedBases(applied);
  }

  /** See {@link TransferGate#getBlockingChannel}. */
  public synchronized int getBlockingChannel(int channel, VersionVector applied) {
    return gate.getBlockingChannel(channel, applied);
  }

  synchronized void recordProbe(VersionVector logged, VersionVector surviving) {
    gate.recordProbe(logged, surviving);
  }

  private Inspection inspectSegment(Segment segment) throws SQLException {
    VersionVector changes = segment.getVersionVector();
    Inspection inspection = inspections.get(segment.getChannel());
    if (inspection == null || !inspection.changes.equals(changes)) {
      inspection = new Inspection(changes, readTransferBases(segment));
      inspections.put(segment.getChannel(), inspection);
    }
    return inspection;
  }

  /**
   * A segment of several blocks is one transaction, and transfers share theirs with no edit. So a
   * block without a transfer ends the search.
   */
  private VersionVector readTransferBases(Segment segment) throws SQLException {
    VersionVector.Builder bases = new VersionVector.Builder();
    try {
      if (segment.chunkedPayload() == null) {
        addTransferBases(segment.block(), bases);
      } else {
        ChunkReader reader = new ChunkReader(store, segment.chunkedPayload());
        boolean hasTransfers = true;
        while (hasTransfers && reader.hasNextBlock()) {
          hasTransfers = addTransferBases(reader.readRawBlock(), bases);
        }
      }
    } catch (MalformedDataException e) {
      // Applying the segment fails in the same way, and reports it for this channel alone.
      return VersionVector.EMPTY;
    }
    return bases.build();
  }

  /** Returns whether {@code block} has a transfer. */
  private boolean addTransferBases(byte[] block, VersionVector.Builder bases) {
    ParsedBlock parsed = BlockCodec.parse(block, BlockCodec.MAX_BLOCK_BYTES);
    if (IntStream.range(0, parsed.getChangeCount())
        .noneMatch(index -> parsed.getStamp(index).mayBeTransfer())) {
      return false;
    }
    List<Change> changes = parsed.createChanges();
    // A relay of format version 1 can join a migration with a grant whose base needs the migration.
    if (!Change.containsMigration(changes)) {
      bases.add(gate.findPredecessors(changes));
    }
    return changes.stream().anyMatch(Change::mayBeTransfer);
  }
}
