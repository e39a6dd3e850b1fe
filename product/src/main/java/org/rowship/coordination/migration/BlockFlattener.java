package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.SqlTokens;

/**
 * Replaces a {@code DO} block or a call by the DDL that it runs at the head office. The block is
 * rolled back, and that DDL runs in its place, so the head office runs what the others will.
 */
final class BlockFlattener {
  private static final String HAS_RECORDER =
      "SELECT pg_catalog.count(*) OPERATOR(pg_catalog.=) 2 FROM pg_catalog.pg_event_trigger WHERE evtname OPERATOR(pg_catalog.~) '^rowship_record_ddl_' AND evtenabled OPERATOR(pg_catalog.<>) 'D'";
  private static final String STRING_SETTING = "standard_conforming_strings";
  private static final List<String> SETTING_NAMES =
      List.of("search_path", "TimeZone", "DateStyle", "IntervalStyle", STRING_SETTING, "role");

  private final Connection connection;
  private final ScriptSession session;
  private final String tableOids;
  private final String blockText;
  private final SqlTokens block;
  private final List<String> statements = new ArrayList<>();

  /** Whether {@link #statements} are known to have the block's effect on the catalog. */
  private boolean hasEqualCatalog;

  /** Runs one of the statements that replace the block. */
  @FunctionalInterface
  interface StatementRunner {
    void runStatement(String statement) throws SQLException;
  }

  private record Execution(List<DdlEvent> events, RowAccesses accesses, String catalogDigest) {
    List<String> listTags() {
      return events.stream().map(DdlEvent::tag).toList();
    }
  }

  BlockFlattener(Connection connection, ScriptSession session, String tableOids, String blockText) {
    this.session = session;
    this.connection = connection;
    this.tableOids = tableOids;
    this.blockText = blockText;
    block = new SqlTokens(blockText);
  }

  /** Returns the statements, each with its semicolon, after {@code runner} has run them. */
  List<String> flattenBlock(StatementRunner runner) throws SQLException {
    if (!Sql.queryBoolean(connection, HAS_RECORDER)) {
      throw createRefusal(
          "needs event triggers that this database lacks; run 'rowship upgrade' as a superuser");
    }
    // Both executions run in subtransactions, whose IDs are at least this one.
    String firstXid =
        Sql.queryString(
            connection,
            "SELECT pg_catalog.xid(pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot()))");
    Execution original = runBlock(firstXid);
    if (original.events().isEmpty() && !block.matches(0, "do")) {
      throw createRefusal("ran no DDL; run it as ordinary SQL at the offices that need it");
    }
    Execution replacement;
    try {
      replacement = runReplacement(runner, firstXid);
    } catch (SQLException e) {
      if (SqlStates.isLockFailure(e)) {
        throw e;
      }
      checkRowStatements();
      throw createRefusal("ran DDL that fails outside it: " + e.getMessage());
    }
    hasEqualCatalog = original.catalogDigest().equals(replacement.catalogDigest());
    checkRowStatements();
    if (original.accesses().writeCount() > replacement.accesses().writeCount()) {
      throw createRefusal("changes rows, a sequence or a role");
    } else if (original.accesses().localScanCount() > replacement.accesses().localScanCount()) {
      throw createRefusal("reads a local table, whose rows differ between offices");
    } else if (!original.listTags().equals(replacement.listTags())) {
      throw createRefusal("ran DDL whose text PostgreSQL does not report");
    } else if (!hasEqualCatalog) {
      throw createRefusal(
          "changes the schema by a statement or a setting that PostgreSQL does not report, such as REASSIGN OWNED");
    }
    return statements;
  }

  private Execution runReplacement(StatementRunner runner, String firstXid) throws SQLException {
    Savepoint start = connection.setSavepoint();
    Execution execution =
        recordExecution(
            firstXid,
            () -> {
              for (String statement : statements) {
                runner.runStatement(statement);
              }
            });
    connection.releaseSavepoint(start);
    return execution;
  }

  /** Fills {@link #statements}, and leaves no effect. */
  private Execution runBlock(String firstXid) throws SQLException {
    String role = Sql.queryString(connection, "SELECT current_user");
    Map<String, String> settings = readSettings();
    Savepoint start = connection.setSavepoint();
    Execution execution = recordExecution(firstXid, () -> session.runStatement(blockText));
    Map<String, String> finalSettings = readSettings();
    connection.rollback(start);
    connection.releaseSavepoint(start);
    String previousText = null;
    int index = 0;
    for (DdlEvent event : execution.events()) {
      // One EXECUTE can have several statements, and each of their events has its whole text.
      index = Objects.equals(event.statement(), previousText) ? index + 1 : 0;
      previousText = event.statement();
      List<SqlTokens> parts = listDdl(Objects.requireNonNull(previousText));
      if (parts.isEmpty()) {
        throw createRefusal(
            "ran %s in a function whose language is not PL/pgSQL".formatted(event.tag()));
      }
      addSettings(settings, event.settings());
      statements.add(parts.get(index % parts.size()).getText() + ";");
      if (!event.role().equals(role) || !"on".equals(settings.get(STRING_SETTING))) {
        throw createRefusal("ran DDL as another role, or without " + STRING_SETTING);
      }
    }
    addSettings(settings, finalSettings);
    return execution;
  }

  private static List<SqlTokens> listDdl(String script) {
    // Some translations put a no-break space inside the quotes.
    return SqlTokens.splitScript(script.replaceAll("\\A\\h|\\h\\z", "")).stream()
        .map(SqlTokens::new)
        .filter(StatementKind::firesEventTrigger)
        .map(
            tokens ->
                tokens.matches(tokens.size() - 1, ";")
                    ? tokens.slice(0, tokens.size() - 1)
                    : tokens)
        .toList();
  }

  /** Also finds one in a branch that only another office's rows would take. */
  private void checkRowStatements() {
    for (String literal : block.matches(0, "do") ? block.listLiterals() : List.<String>of()) {
      SqlTokens body = new SqlTokens(literal);
      for (int index = 0; index < body.size(); index++) {
        if (body.matches(
            index, ";|begin|then|else|loop", "insert|update|delete|merge|truncate|refresh")) {
          throw createRefusal("has a statement that changes rows or refreshes a view");
        }
      }
    }
  }

  /** Adds the statements that turn {@code current} into {@code expected}, and updates it. */
  private void addSettings(Map<String, String> current, Map<String, String> expected) {
    expected.forEach(
        (name, value) -> {
          if (!value.equals(current.put(name, value))) {
            statements.add(
                "SELECT pg_catalog.set_config(%s, %s, true);"
                    .formatted(Sql.quoteLiteral(name), Sql.quoteLiteral(value)));
          }
        });
  }

  private Map<String, String> readSettings() throws SQLException {
    Map<String, String> settings = new HashMap<>();
    for (String name : SETTING_NAMES) {
      settings.put(name, ScriptRunner.readSetting(connection, name));
    }
    String dateStyle = ScriptRunner.readSetting(connection, ScriptSession.DATE_STYLE_SETTING);
    if (!dateStyle.isEmpty()) {
      settings.put("DateStyle", dateStyle);
    }
    return settings;
  }

  /** Omits the DDL that other DDL runs, as in an extension's script. */
  private Execution recordExecution(String firstXid, Sql.Action action) throws SQLException {
    List<DdlEvent> allEvents = new ArrayList<>();
    RowAccesses accesses =
        RowAccesses.measureStatement(
            connection,
            tableOids,
            () -> allEvents.addAll(DdlEvent.recordEvents(connection, action)));
    List<DdlEvent> events = new ArrayList<>();
    int depth = 0;
    for (DdlEvent event : allEvents) {
      if (event.isEnd()) {
        depth--;
      } else if (depth++ == 0 && event.statement() != null) {
        events.add(event);
      }
    }
    return new Execution(
        events,
        accesses,
        Sql.queryString(
            connection, "SELECT rowship.digest_catalog_changes(?::pg_catalog.xid)", firstXid));
  }

  /** Offers the DDL only if it can replace the block, since a part of it could destroy data. */
  private BlockRefusedException createRefusal(String cause) {
    List<String> offered = hasEqualCatalog ? statements : List.of();
    return new BlockRefusedException(
        "%s %s. A block or a call runs only at the head office, and the other offices get its DDL, so write its other statements outside it.%s"
            .formatted(
                ScriptChecks.abbreviateStatement(block),
                cause,
                offered.isEmpty() ? "" : " It ran this DDL:"),
        offered.stream().map(statement -> statement + "\n").collect(Collectors.joining()));
  }
}
