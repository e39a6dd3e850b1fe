package org.rowship.replication.ship;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.Mark;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.TransactionProgress;

/** What is known about one neighbor across its links. */
final class Peer {
  final LongAdder sentRows = new LongAdder();
  final LongAdder sentBytes = new LongAdder();
  final LongAdder receivedRows = new LongAdder();
  final LongAdder receivedBytes = new LongAdder();

  volatile @Nullable PeerSession session;
  volatile @Nullable Instant lastContact;
  volatile @Nullable String lastError;
  volatile Duration backlogAge = Duration.ZERO;

  /** Whether the current link is thin, and the bottleneck of what this office sends. */
  volatile boolean isSaturated;

  /** What the peer had logged when it first stated that it has rows and is caught up. */
  volatile @Nullable VersionVector firstVersionVector;

  /** What the peer has logged, by its last report. */
  volatile @Nullable VersionVector logged;

  /** What the peer has applied, by its last report. */
  volatile VersionVector applied = VersionVector.EMPTY;

  /** What the peer has acknowledged since the agent started. It runs ahead of the mark. */
  volatile @Nullable Mark acknowledged;

  /** What the last snapshot on the current link covers. */
  volatile VersionVector sentSnapshot = VersionVector.EMPTY;

  /** The large transaction that each channel is sending on the current link. */
  final Map<Integer, TransactionProgress> largeTransactions = new ConcurrentHashMap<>();

  /** By channel, the aligned payload that a later link may resume. */
  final Map<Integer, BlockSender.OpenTransfer> openTransfers = new ConcurrentHashMap<>();

  boolean canAddToLog() {
    PeerSession current = session;
    return current != null && current.canAddToLog();
  }

  boolean isConnected() {
    PeerSession current = session;
    return current != null && current.isOpen();
  }
}
