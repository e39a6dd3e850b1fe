package org.rowship.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.core.version.GapProof.Writer;

class GapProofTest {
  private final GapProof proof = new GapProof();

  @Test
  void runningWriterHoldsBackTheGapsOfItsTimeOnly() {
    assertThat(proof.addSample(CounterSet.of(2), List.of(new Writer("7", null)), 3).isEmpty())
        .isTrue();
    assertThat(proof.addSample(CounterSet.of(2, 4), List.of(new Writer("7", null)), 5).isEmpty())
        .isTrue();
    assertThat(proof.addSample(CounterSet.of(2, 4), List.of(new Writer("8", null)), 5))
        .isEqualTo(CounterSet.of(2));
  }

  @Test
  void idleWriterHoldsBackOnlyTheGapsBeforeItsLastStatement() {
    List<Writer> idle = List.of(new Writer("7", "a"));
    proof.addSample(CounterSet.of(2), idle, 3);
    assertThat(proof.addSample(CounterSet.of(2), idle, 3).isEmpty()).isTrue();
    assertThat(proof.addSample(CounterSet.of(2, 4), idle, 5)).isEqualTo(CounterSet.of(4));

    List<Writer> idleAgain = List.of(new Writer("7", "b"));
    assertThat(proof.addSample(CounterSet.of(2, 6), idleAgain, 7).isEmpty()).isTrue();
    assertThat(proof.addSample(CounterSet.of(2, 6), idleAgain, 7).isEmpty()).isTrue();
    assertThat(proof.addSample(CounterSet.of(2, 6), List.of(), 7)).isEqualTo(CounterSet.of(2, 6));
  }
}
