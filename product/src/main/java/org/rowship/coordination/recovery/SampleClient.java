package org.rowship.coordination.recovery;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.VersionVector;

/** Asks any office for history samples. */
public interface SampleClient {
  /**
   * Completes with the office's samples of {@code candidates}, which belong to {@code channel}. The
   * result is null if the office does not answer within {@code timeout}, and empty if it fails.
   */
  CompletableFuture<@Nullable List<Sample>> requestSamples(
      int officeId, int channel, VersionVector candidates, Duration timeout)
      throws InterruptedException, ExecutionException;
}
