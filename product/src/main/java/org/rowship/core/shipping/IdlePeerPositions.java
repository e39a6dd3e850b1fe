package org.rowship.core.shipping;

import java.util.HashMap;
import java.util.Map;
import org.rowship.core.segment.Mark;
import org.rowship.core.version.VersionVector;

/**
 * Converts the version vectors that offices state on idle connections to positions in the log,
 * without reading it. An office has passed an earlier end of the log once it has all that the log
 * had then. The positions only delay deletions, and prove nothing.
 */
public final class IdlePeerPositions {
  private final Map<Integer, Progress> progressByPeerId = new HashMap<>();

  private record Progress(Mark passed, Mark next) {}

  /**
   * Takes the peers' latest statements.
   *
   * @param logEnd the channels' ends, and a version vector that was read after them
   * @param flushedByPeerId what each idle peer has last stated
   */
  public void updatePositions(Mark logEnd, Map<Integer, VersionVector> flushedByPeerId) {
    progressByPeerId.keySet().retainAll(flushedByPeerId.keySet());
    flushedByPeerId.forEach(
        (peerId, flushed) -> {
          Progress progress =
              progressByPeerId.getOrDefault(peerId, new Progress(Mark.START, logEnd));
          if (flushed.containsAll(progress.next().versionVector())) {
            progress = new Progress(progress.next(), logEnd);
          }
          progressByPeerId.put(peerId, progress);
        });
  }

  /** Returns the position in {@code channel} up to which every idle peer has all segments. */
  public long getMinPosition(int channel) {
    return progressByPeerId.values().stream()
        .mapToLong(progress -> progress.passed().getPosition(channel).position())
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
