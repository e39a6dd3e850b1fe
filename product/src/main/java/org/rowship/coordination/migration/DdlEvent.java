package org.rowship.coordination.migration;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;

/**
 * The start or the end of a DDL statement. See {@code 24_ddl_recorder.sql}.
 *
 * @param statement null if no function has run it
 * @param scanCount the transaction's scans of the tables in {@code rowship.counted_tables}
 */
record DdlEvent(
    String event,
    String tag,
    String role,
    @Nullable String statement,
    Map<String, String> settings,
    long scanCount) {
  /** Runs {@code action}. The result is empty if the database lacks the event triggers. */
  static List<DdlEvent> recordEvents(Connection connection, Sql.Action action) throws SQLException {
    ScriptRunner.setLocal(connection, "rowship.executed_ddl", "[");
    action.run();
    String json = ScriptRunner.readSetting(connection, "rowship.executed_ddl");
    ScriptRunner.setLocal(connection, "rowship.executed_ddl", "");
    return List.of(
        Json.decode(
            json.replaceFirst(",?\\z", "]").getBytes(StandardCharsets.UTF_8), DdlEvent[].class));
  }

  boolean isEnd() {
    return event.equals("ddl_command_end");
  }
}
