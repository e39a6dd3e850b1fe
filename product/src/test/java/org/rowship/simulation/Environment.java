package org.rowship.simulation;

import java.util.List;
import java.util.Random;

/** What all parts of one run share. {@code fault} is null unless a test plants one. */
record Environment(
    Random random,
    FakeTicker ticker,
    History history,
    Membership membership,
    Trace trace,
    boolean hasThinLinks,
    Fault fault) {
  <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** Returns true with a probability of 1 in {@code count}. */
  boolean isOneIn(int count) {
    return random.nextInt(count) == 0;
  }

  boolean hasFault(Fault candidate) {
    return fault == candidate;
  }
}
