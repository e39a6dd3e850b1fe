package org.rowship.platform.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PipelineTest {
  private final List<Integer> results = new ArrayList<>();

  @Test
  void runsOrderedPartsInOrder() throws Exception {
    try (Pipeline pipeline = new Pipeline("test")) {
      for (int index = 0; index < 1000; index++) {
        int value = index;
        pipeline.submit(
            1,
            turn -> {
              // A step that never takes its turn must not let the next one overtake.
              if (value % 3 != 0) {
                turn.await();
                results.add(value);
              }
            });
      }
      pipeline.finish();
    }
    assertThat(results)
        .isEqualTo(IntStream.range(0, 1000).filter(value -> value % 3 != 0).boxed().toList());
  }

  @Test
  void overlapsStepsAndSkipsOrderedChunkAfterFailure() throws Exception {
    CountDownLatch secondStarted = new CountDownLatch(1);
    SQLException failure = new SQLException("planted");
    try (Pipeline pipeline = new Pipeline("test")) {
      pipeline.submit(
          1,
          turn -> {
            secondStarted.await();
            throw failure;
          });
      pipeline.submit(
          1,
          turn -> {
            secondStarted.countDown();
            turn.await();
            results.add(2);
          });
      assertThatThrownBy(pipeline::finish).isSameAs(failure);
    }
    assertThat(results).isEmpty();
  }

  @Test
  void finishesLargeStepBeforeReturning() throws Exception {
    try (Pipeline pipeline = new Pipeline("test")) {
      pipeline.submit(
          32 << 20,
          turn -> {
            Thread.sleep(50);
            results.add(1);
          });
      assertThat(results).containsExactly(1);
    }
  }
}
