package org.rowship.simulation;

import java.util.List;
import java.util.Random;

/** What all parts of one run share. {@code fault} is null unless a test plants one. */
record Environment(Random random, History history, Fault fault) {
  <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
