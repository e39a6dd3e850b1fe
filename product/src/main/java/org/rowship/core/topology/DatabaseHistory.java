package org.rowship.core.topology;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The database on which the agent of one directory last started, and the earlier ones that may
 * still accept writes. No agent would ship those.
 *
 * @param directory the absolute path, since a copy of the directory must not touch the original's
 *     databases
 * @param departures oldest first
 */
public record DatabaseHistory(String directory, Entry current, List<Departure> departures) {
  /** The first start after this time stops dialing an unreachable server. */
  private static final Duration DEPARTURE_TIMEOUT = Duration.ofDays(30);

  /**
   * One incarnation of a database.
   *
   * @param address the URL's hosts, ports and database
   */
  public record Entry(DatabaseIdentity identity, String address, long origin) {
    boolean isSameDatabase(Entry other) {
      return origin == other.origin
          || (identity.equals(other.identity) && address.equals(other.address));
    }
  }

  /** A database that the agent has left at {@code time}. */
  public record Departure(Entry database, Instant time) {}

  /** Returns the history after a start on {@code database}. */
  public DatabaseHistory withCurrent(String newDirectory, Entry database, Instant now) {
    List<Departure> pending = new ArrayList<>(departures);
    pending.add(new Departure(current, now));
    pending.removeIf(
        departure ->
            !directory.equals(newDirectory)
                || departure.database.isSameDatabase(database)
                || departure.time.plus(DEPARTURE_TIMEOUT).isBefore(now));
    return new DatabaseHistory(newDirectory, database, pending);
  }

  public DatabaseHistory withoutDeparture(Departure departure) {
    return new DatabaseHistory(
        directory, current, departures.stream().filter(other -> !other.equals(departure)).toList());
  }
}
