package org.rowship.storage.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Table;

/**
 * Executes writes in order, each with a statement of its own, in a loop on the server. Unlike in a
 * {@link RowRun}, keys can repeat. A DO block has no parameters, so it fetches the changes from one
 * cursor for each table.
 */
public final class RowLoop {
  private static final String NOT_WRITTEN = "RS001";
  private static final String BLOCK =
      """
      <<rowship_loop>> DECLARE rowship_step int; rowship_tids tid[] := array_fill(NULL::tid, ARRAY[%s]); %s
      BEGIN
        FOREACH rowship_step IN ARRAY '{%s}'::int[] LOOP
          %s END IF;
          IF NOT FOUND THEN
            RAISE SQLSTATE '%s';
          END IF;
        END LOOP;
        %s
      END""";

  private final List<RowWrite> writes;
  private final List<Table> tables = new ArrayList<>();
  private final List<List<Change>> changesByTable = new ArrayList<>();

  /** The index of each key's first write. Its row's address is kept under that index. */
  private final Map<RowKey, Integer> firstIndexes = new HashMap<>();

  private final Map<RowKey, Integer> lastIndexes = new HashMap<>();

  /**
   * An index probe would visit each version that this transaction has written, so the write of a
   * repeated key passes the row's address to the next one.
   */
  private record Statement(
      int tableIndex,
      RowWrite.Operation operation,
      boolean keepsEpoch,
      boolean readsTid,
      boolean storesTid) {}

  public RowLoop(List<RowWrite> writes) {
    this.writes = writes;
    for (int index = 0; index < writes.size(); index++) {
      RowWrite write = writes.get(index);
      if (findTableIndex(write) < 0) {
        tables.add(write.table());
        changesByTable.add(new ArrayList<>());
      }
      changesByTable.get(findTableIndex(write)).add(write.change());
      firstIndexes.putIfAbsent(write.change().key(), index);
      lastIndexes.put(write.change().key(), index);
    }
  }

  public void executeWrites(Connection connection, Function<Change, Arrival> arrivals)
      throws SQLException {
    for (int index = 0; index < tables.size(); index++) {
      ChangeRelation relation =
          new RowStore(connection, tables.get(index).schemaVersion())
              .createRowRelation(changesByTable.get(index), arrivals)
              .withNumber(
                  "tid_index",
                  WireType.INT4,
                  change -> 1L + requireNonNull(firstIndexes.get(change.key())));
      Sql.update(
          connection,
          "DECLARE rowship_changes_"
              + index
              + " NO SCROLL CURSOR FOR SELECT * FROM "
              + relation.toSql(),
          relation.getParameters());
    }
    try {
      Sql.execute(connection, "DO " + Sql.quoteLiteral(formatBlock()));
    } catch (SQLException e) {
      throw NOT_WRITTEN.equals(e.getSQLState()) ? RowWrite.createSkipException(writes) : e;
    }
  }

  private int findTableIndex(RowWrite write) {
    return Lists.transform(tables, Table::id).indexOf(write.table().id());
  }

  private String formatBlock() {
    Map<Statement, Integer> numbers = new LinkedHashMap<>();
    StringJoiner steps = new StringJoiner(",");
    for (int index = 0; index < writes.size(); index++) {
      RowWrite write = writes.get(index);
      RowKey key = write.change().key();
      Statement statement =
          new Statement(
              findTableIndex(write),
              write.operation(),
              RowSql.keepsEpoch(List.of(write.change())),
              requireNonNull(firstIndexes.get(key)) < index,
              requireNonNull(lastIndexes.get(key)) > index);
      numbers.putIfAbsent(statement, numbers.size());
      steps.add(String.valueOf(numbers.get(statement)));
    }
    StringJoiner branches = new StringJoiner(" ELS");
    numbers.forEach(
        (statement, number) ->
            branches.add("IF rowship_step = " + number + " THEN " + formatStatement(statement)));
    return BLOCK.formatted(
        writes.size(),
        formatForEachTable("rowship_changes_%1$s refcursor := 'rowship_changes_%1$s';"),
        steps,
        branches,
        NOT_WRITTEN,
        formatForEachTable("CLOSE rowship_changes_%s;"));
  }

  private String formatStatement(Statement statement) {
    Table table = tables.get(statement.tableIndex());
    String tid = "rowship_loop.rowship_tids[u.tid_index]";
    return "DECLARE u record; rowship_tid tid; BEGIN FETCH rowship_changes_%s INTO u; %s%s%s; END;"
        .formatted(
            statement.tableIndex(),
            new RowSql(table.schemaVersion(), UniqueColumns.of(table), statement.keepsEpoch())
                .getWrite(statement.operation(), null),
            statement.readsTid() && statement.operation() != RowWrite.Operation.INSERT
                ? " AND t.ctid = " + tid
                : "",
            statement.storesTid()
                ? " RETURNING t.ctid INTO rowship_tid; " + tid + " := rowship_tid"
                : "");
  }

  private String formatForEachTable(String format) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < tables.size(); index++) {
      text.append(format.formatted(index));
    }
    return text.toString();
  }
}
