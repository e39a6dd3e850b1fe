package org.rowship.core.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The link sends rows of 25 bytes. */
class LinkLoadTest {
  private final LinkLoad load = new LinkLoad();
  private long millis;
  private long backlogRows = 1_000_000;
  private long sentRows;

  @Test
  void saturatedLinkWithAGrowingBacklogIsTooSlowUntilTheRateFalls() {
    runLink(30, 3000, 2000, true);
    assertThat(load.findOverload()).isNull();

    runLink(1, 3000, 2000, true);
    assertThat(load.findOverload()).isEqualTo(new LinkLoad.Overload(50_000, 75_000, 3000));

    runLink(10, 1000, 2000, true);
    assertThat(load.findOverload()).isNull();
  }

  @Test
  void catchUpAndBurstAreNoOverload() {
    runLink(60, 1000, 2000, true);
    assertThat(load.findOverload()).isNull();
    for (int second = 0; second < 60; second++) {
      runLink(1, second < 10 ? 100_000 : 1000, 2000, true);
      assertThat(load.findOverload()).isNull();
    }
  }

  @Test
  void backlogBehindASlowPeerOrAStalledLinkIsNoOverload() {
    runLink(60, 3000, 2000, false);
    assertThat(load.findOverload()).isNull();
    runLink(60, 3000, 0, true);
    assertThat(load.findOverload()).isNull();
  }

  private void runLink(int seconds, int editRate, int sendRate, boolean isSaturated) {
    for (int second = 0; second < seconds; second++) {
      millis += 1000;
      backlogRows += editRate - sendRate;
      sentRows += sendRate;
      load.addSample(
          new LinkLoad.Sample(millis, isSaturated, backlogRows, sentRows, 25 * sentRows));
    }
  }
}
