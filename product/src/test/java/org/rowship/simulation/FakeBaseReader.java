package org.rowship.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.rowship.core.change.Change;
import org.rowship.core.delta.BaseReader;
import org.rowship.core.delta.DeltaContext;
import org.rowship.core.version.VersionVector;

/**
 * Reads the bases of column deltas from the visible rows, after a random delay, and sometimes meets
 * a lock timeout.
 */
final class FakeBaseReader implements BaseReader {
  private static final List<Long> MEMORY_LIMITS = List.of(2_000L, 1L << 20, 1L << 20);

  private static final int CHUNK_BYTES = 24;

  private final Server server;

  private FakeBaseReader(Server server) {
    this.server = server;
  }

  static DeltaContext createContext(Server server, Supplier<VersionVector> applied) {
    Environment environment = server.environment;
    return new DeltaContext(
        new FakeBaseReader(server),
        applied,
        environment.hasFault(Fault.SKIP_DELTA_CHECKSUM)
            ? images -> 0
            : DeltaContext::computeChecksum,
        MEMORY_LIMITS.get(Math.floorMod(server.origin, MEMORY_LIMITS.size())),
        CHUNK_BYTES);
  }

  @Override
  public Lookup startLookup(List<Change> deltas, long maxBytes, Runnable endListener) {
    return () -> server.environment.isOneIn(3) ? null : readBases(deltas);
  }

  private List<byte[]> readBases(List<Change> deltas) {
    boolean isLocked = server.environment.isOneIn(16);
    List<byte[]> bases = new ArrayList<>();
    for (Change delta : deltas) {
      Row row = server.getDisk().rows.get(delta.key());
      if (isLocked || row == null || !row.winner().id().equals(delta.base())) {
        bases.add(null);
      } else {
        server.environment.trace().recordEvent(Trace.Event.STORED_BASE_READ);
        bases.add(row.winner().values());
      }
    }
    return bases;
  }
}
