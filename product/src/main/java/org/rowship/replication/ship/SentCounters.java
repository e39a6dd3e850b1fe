package org.rowship.replication.ship;

import org.rowship.core.version.CounterSet;

/**
 * The counters of the running origin that this agent has sent on any link, or that a stored mark
 * covers. After a move, a peer can get those from another office. It is thread-safe.
 */
final class SentCounters {
  private CounterSet counters = CounterSet.EMPTY;

  synchronized void addCounters(CounterSet addition) {
    counters = counters.union(addition);
  }

  synchronized CounterSet getCounters() {
    return counters;
  }
}
