package org.rowship.operations.server;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;

/**
 * The memory and the free WAL disk space of one PostgreSQL server. journal/server-settings.md has
 * the measurements behind the sizes.
 */
public record HostResources(long memoryBytes, long freeDiskBytes) {
  private static final long MAX_BUFFER_MIB = 8 * 1024;

  /**
   * A catch-up of 2 million scattered rows fits between two checkpoints, so it logs each page image
   * once. {@code checkpoint_timeout} keeps its default, which bounds crash recovery under live
   * traffic.
   */
  private static final long MAX_WAL_MIB = 16 * 1024;

  /** Returns the share of one among {@code serverCount} servers on this host. */
  public HostResources divideBy(int serverCount) {
    return new HostResources(memoryBytes / serverCount, freeDiskBytes / serverCount);
  }

  /** Returns the size in MiB for each setting that depends on the host. */
  public ImmutableMap<String, Long> computeSizesMib() {
    // A catch-up's WAL displaces the tables from the kernel's cache, but not from these buffers.
    long bufferMib = Longs.constrainToRange((memoryBytes >> 20) * 2 / 5, 16, MAX_BUFFER_MIB);
    long walMib = Longs.constrainToRange((freeDiskBytes >> 20) * 2 / 5, 96, MAX_WAL_MIB);
    // Recycled WAL files spare the commits during a catch-up the creation of new ones.
    return ImmutableMap.of(
        "shared_buffers", bufferMib, "max_wal_size", walMib, "min_wal_size", walMib / 2);
  }
}
