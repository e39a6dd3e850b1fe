package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.rowship.platform.database.Sql;

/**
 * Keeps a script from setting a sequence that has this office's range, since no value is valid at
 * two offices. Restarting a sequence gives it a new file, so a rollback also undoes {@code setval}.
 */
final class RangedSequences {
  private static final Pattern SETVAL = Pattern.compile("(?i)\\bsetval\\b");
  private static final Pattern ALTERATION = Pattern.compile("(?i)\\bALTER\\s+SEQUENCE\\b");

  private static final String SEQUENCES =
      """
      SELECT c.oid::int8 FROM pg_sequence s JOIN pg_class c ON c.oid = seqrelid
      WHERE rowship.has_office_range(s) AND pg_has_role(relowner, 'USAGE') AND (? OR relname = ANY (?::name[])) ORDER BY 1
      """;

  private final Connection connection;
  private final List<State> savedStates = new ArrayList<>();

  private record State(
      long oid, String name, long min, long max, long start, long lastValue, boolean isCalled) {}

  /**
   * Removes the bounds of the sequences that {@code script} may set, and restarts the {@link
   * LocalSequences} that it may change. That blocks their users.
   */
  RangedSequences(Connection connection, String script) throws SQLException {
    this.connection = connection;
    String source = String.join("\n", ScriptText.readSources(connection, script));
    String[] names =
        ALTERATION.matcher(source).find() ? ScriptText.listNames(source) : new String[0];
    boolean callsSetval = SETVAL.matcher(source).find();
    if (callsSetval) {
      LocalSequences.restartAllSequences(connection);
    } else {
      LocalSequences.restartNamedSequences(connection, script);
    }
    for (long oid : Sql.queryLongs(connection, SEQUENCES, callsSetval, names)) {
      // This locks the sequence, so its next value is read afterwards.
      State state = readStates(oid).get(0);
      alterSequence(state.name(), Long.MIN_VALUE, Long.MAX_VALUE, state.start(), "");
      State locked = readStates(oid).get(0);
      Sql.execute(connection, "ALTER SEQUENCE " + state.name() + " RESTART");
      setValue(locked);
      savedStates.add(
          new State(
              oid,
              state.name(),
              state.min(),
              state.max(),
              state.start(),
              locked.lastValue(),
              locked.isCalled()));
    }
  }

  /** Restores the ranges, and returns the names of the sequences that the script has changed. */
  List<String> restoreRanges() throws SQLException {
    List<String> changedNames = new ArrayList<>();
    for (State saved : savedStates) {
      for (State state : readStates(saved.oid())) {
        if (state.lastValue() != saved.lastValue()
            || state.isCalled() != saved.isCalled()
            || state.start() != saved.start()
            || state.max() != Long.MAX_VALUE) {
          changedNames.add(state.name());
        }
        // The script may also have drawn values.
        boolean hasAdvanced =
            state.lastValue() <= saved.max()
                && (state.lastValue() > saved.lastValue()
                    || (state.lastValue() == saved.lastValue() && state.isCalled()));
        alterSequence(state.name(), saved.min(), saved.max(), saved.start(), "RESTART");
        setValue(hasAdvanced ? state : saved);
      }
    }
    return changedNames;
  }

  /** Keeps {@code is_called}, so that the next value follows an increment that the script sets. */
  private void setValue(State state) throws SQLException {
    Sql.call(
        connection,
        "SELECT setval(?::int8::oid::regclass, ?, ?)",
        state.oid(),
        state.lastValue(),
        state.isCalled());
  }

  private void alterSequence(String name, long min, long max, long start, String restart)
      throws SQLException {
    Sql.execute(
        connection,
        "ALTER SEQUENCE %s AS bigint MINVALUE %s MAXVALUE %s START %s %s"
            .formatted(name, min, max, start, restart));
  }

  /** Returns no state if the sequence was dropped. */
  private List<State> readStates(long oid) throws SQLException {
    List<State> states = new ArrayList<>();
    for (String name :
        Sql.queryStrings(
            connection,
            "SELECT seqrelid::regclass::text FROM pg_sequence WHERE seqrelid = ?::int8::oid",
            oid)) {
      states.add(
          Sql.queryOne(
              connection,
              "SELECT seqmin, seqmax, seqstart, last_value, is_called FROM pg_sequence, "
                  + name
                  + " v WHERE seqrelid = v.tableoid",
              row ->
                  new State(
                      oid,
                      name,
                      row.getLong(1),
                      row.getLong(2),
                      row.getLong(3),
                      row.getLong(4),
                      row.getBoolean(5))));
    }
    return states;
  }
}
