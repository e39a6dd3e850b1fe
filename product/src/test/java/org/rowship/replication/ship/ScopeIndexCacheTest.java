package org.rowship.replication.ship;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.ScopeIndex;
import org.rowship.core.segment.Segment;
import org.rowship.core.subset.Scope;
import org.rowship.core.version.ChangeId;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;

class ScopeIndexCacheTest {
  private static final long ORIGIN = 1L << ChangeId.INCARNATION_BITS;

  private Scope scope = new Scope(List.of(0));
  private final ScopeIndexCache cache = new ScopeIndexCache(() -> change -> scope);

  @Test
  void decodesASegmentOnceForAllLinks() throws SQLException {
    ScopeIndex first = readIndex(1);

    assertThat(readIndex(2)).isNotSameAs(first);
    assertThat(readIndex(1)).isSameAs(first);
  }

  @Test
  void decodesASegmentAgainUntilItsTableHasAScope() throws SQLException {
    scope = null;
    assertThat(readIndex(1).findUnscopedChange()).isNotNull();

    scope = Scope.SHARED;
    assertThat(readIndex(1).findUnscopedChange()).isNull();
  }

  /** Each call has an entry of its own, as each link does. */
  private ScopeIndex readIndex(long position) throws SQLException {
    Stamp stamp = new Stamp(new ChangeId(ORIGIN, position), 1, 0, 0, 0);
    List<Change> changes =
        List.of(new Change(Samples.createKey(1, 10), 1, null, stamp, ChangeId.NONE));
    Segment segment = Segment.ofChanges(ORIGIN, Segment.collectCounters(changes), changes);
    LogEntry entry = new LogEntry(segment, 1, new ChannelPosition(position, position, position));
    return cache.readBlock(null, entry, ChunkReader.Position.START).index();
  }
}
