package org.rowship.replication.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGConnection;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/**
 * Runs the same seeded random statements on a plain and a replicated table, at each isolation
 * level, and compares both with a second office.
 */
final class RandomStatementIT {
  private static final long SEED = Long.getLong("rowship.seed", 1);
  private static final int TRANSACTION_COUNT = Integer.getInteger("rowship.transactions", 150);
  private static final int KEY_COUNT = 12;

  /** The partition @_low is partitioned again, and @_high has another column order. */
  private static final String PARTITIONS =
      """
      , PRIMARY KEY (id)) PARTITION BY RANGE (id);
      CREATE TABLE @_low PARTITION OF @ FOR VALUES FROM (0) TO (6) PARTITION BY RANGE (id);
      CREATE TABLE @_first PARTITION OF @_low FOR VALUES FROM (0) TO (3); CREATE TABLE @_second PARTITION OF @_low DEFAULT;
      CREATE TABLE @_high (value int, n int NOT NULL, id int NOT NULL); ALTER TABLE @ ATTACH PARTITION @_high DEFAULT""";

  /**
   * Rows 0 to 5 are the parents of rows 6 to 11 that are inserted after them. With one child each,
   * no cascade depends on the physical order of rows.
   */
  private static final String CASCADE =
      ", parent_id int UNIQUE REFERENCES @ ON DELETE CASCADE ON UPDATE CASCADE";

  private static final String PARENT_TRIGGERS =
      """
      CREATE FUNCTION set_parent() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        EXECUTE format('SELECT id FROM %I WHERE id = $1 - 6', TG_TABLE_NAME) INTO NEW.parent_id USING NEW.id;
        RETURN NEW;
      END $$;
      -- A skipped cascade would leave a row that violates the foreign key.
      DROP TRIGGER skip_delete ON cascading; DROP TRIGGER skip_delete ON plain_cascading;
      CREATE TRIGGER parent BEFORE INSERT ON cascading FOR EACH ROW EXECUTE FUNCTION set_parent();
      CREATE TRIGGER parent BEFORE INSERT ON plain_cascading FOR EACH ROW EXECUTE FUNCTION set_parent();
      """;

  /** In a key expression, # stands for a number. */
  enum Kind {
    BIGINT_KEY("bigint", "#", ", PRIMARY KEY (id))"),
    TEXT_KEY("text", "'é' || #", ", PRIMARY KEY (id), CHECK (n >= 0))"),
    UUID_KEY("uuid", "md5(#::text)::uuid", ", PRIMARY KEY (id))"),
    COMPOSITE_KEY(
        "date", "date '2020-01-01' + #", ", zone numeric(4,1) DEFAULT 1, PRIMARY KEY (id, zone))"),
    PARTITIONED("int", "#", PARTITIONS),
    CASCADING("int", "#", CASCADE + ", PRIMARY KEY (id))"),
    PROTECTED("inet", "inet '10.0.0.0' + #", ", PRIMARY KEY (id))"),
    AUDITED("int", "#", ", PRIMARY KEY (id))");

    private final String keyType;
    private final String keyExpression;
    private final String definition;

    Kind(String keyType, String keyExpression, String definition) {
      this.keyType = keyType;
      this.keyExpression = keyExpression;
      this.definition = definition;
    }

    String getSchema(String table) {
      return """
          CREATE TABLE @ (id %1$s, n int NOT NULL, value int %3$s;
          CREATE FUNCTION @_key(number int) RETURNS %1$s LANGUAGE sql IMMUTABLE RETURN %2$s;
          CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OR DELETE ON @ FOR EACH ROW EXECUTE FUNCTION run_nested_trigger();
          CREATE TRIGGER skip_insert BEFORE INSERT ON @ FOR EACH ROW WHEN ((NEW.n + NEW.value) %% 9 = 0) EXECUTE FUNCTION skip_row();
          CREATE TRIGGER skip_delete BEFORE DELETE ON @ FOR EACH ROW WHEN ((OLD.n + OLD.value) %% 9 = 1) EXECUTE FUNCTION skip_row();
          CREATE TRIGGER after_row AFTER INSERT OR UPDATE OR DELETE ON @ FOR EACH ROW EXECUTE FUNCTION run_nested_trigger();
          CREATE TRIGGER after_statement AFTER INSERT OR UPDATE OR DELETE ON @ EXECUTE FUNCTION run_nested_trigger();
          """
          .formatted(keyType, keyExpression.replace("#", "number"), definition)
          .replace("@", table);
    }
  }

  /** A nested statement runs once, when its hook has been passed skip_count times. */
  private static final String NESTING =
      """
      CREATE TABLE nested (number serial, hook text, skip_count int, statement text);
      CREATE FUNCTION run_nested(hook_name text) RETURNS int LANGUAGE plpgsql AS $$
      DECLARE
        next_statement text;
      BEGIN
        UPDATE nested SET skip_count = skip_count - 1 WHERE hook = hook_name;
        DELETE FROM nested WHERE number = (SELECT min(number) FROM nested WHERE hook = hook_name AND skip_count < 0)
        RETURNING statement INTO next_statement;
        EXECUTE coalesce(next_statement, '');
        RETURN 0;
      END $$;
      CREATE FUNCTION run_nested_trigger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM run_nested(TG_NAME); RETURN coalesce(NEW, OLD); END';
      CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
      CREATE TABLE audit (position serial, id int, value text);
      CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO public.audit (id, value) SELECT OLD.id, 'deleted' WHERE TG_OP = 'DELETE' OR OLD.id <> NEW.id
        UNION ALL SELECT NEW.id, NEW.value::text WHERE TG_OP <> 'DELETE' AND (NEW.id, NEW.value) IS DISTINCT FROM (OLD.id, OLD.value);
        RETURN NULL;
      END $$;
      """;

  private static final String AUDIT =
      """
      CREATE TRIGGER a AFTER INSERT OR UPDATE OR DELETE ON plain_audited FOR EACH ROW EXECUTE FUNCTION record_change();
      CREATE TRIGGER a AFTER INSERT OR UPDATE OR DELETE ON audited FOR EACH ROW EXECUTE FUNCTION record_change();
      ALTER TABLE audited ENABLE REPLICA TRIGGER a;
      """;

  /**
   * Each # is a new random number, ~ is a random source s of numbers n, and ^ is the table or one
   * of its partitions.
   */
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO @ (id, n, value) VALUES (@_key(3), 3, #)",
          "INSERT INTO @ (id, n, value) SELECT @_key(n), n, # + run_nested('function') FROM ~ ON CONFLICT DO NOTHING",
          "INSERT INTO @ (id, n, value) SELECT @_key(n % 2), n % 2, # FROM ~ ON CONFLICT DO NOTHING",
          "INSERT INTO @ AS t (id, n, value) SELECT @_key(n), n, # FROM ~"
              + " ON CONFLICT ON CONSTRAINT @_pkey DO UPDATE SET value = excluded.value WHERE t.n <> #",
          "UPDATE ^ SET value = # WHERE n >= #",
          "UPDATE @ SET value = value + 1 WHERE n >= 0",
          "UPDATE ^ SET id = @_key(n - 1), n = n - 1 WHERE n > #",
          "UPDATE @ SET id = @_key(n + n % 2), n = n + n % 2, value = # WHERE n < #",
          "DELETE FROM @ WHERE n % 3 = # % 3 RETURNING run_nested('function')",
          "DELETE FROM ^ WHERE n <= #",
          "WITH d AS (DELETE FROM @ WHERE n > # RETURNING id, n) INSERT INTO @ (id, n, value) SELECT id, n, # FROM d LIMIT #",
          "WITH u AS (UPDATE @ SET value = # WHERE n < 6) DELETE FROM @ WHERE n > 6 + #",
          "MERGE INTO ^ t USING ~ ON t.id = @_key(s.n) WHEN MATCHED AND s.n % 2 = 0 THEN DELETE"
              + " WHEN MATCHED THEN UPDATE SET id = @_key(s.n - 1), n = s.n - 1",
          "MERGE INTO @ t USING ~ ON t.id = @_key(s.n) WHEN MATCHED THEN UPDATE SET id = @_key((s.n + 6) % 12), n = (s.n + 6) % 12",
          "MERGE INTO @ t USING ~ ON t.id = @_key(s.n) WHEN MATCHED AND value < # THEN DELETE WHEN MATCHED THEN UPDATE SET value = #"
              + " WHEN NOT MATCHED THEN INSERT (id, n, value) VALUES (@_key(s.n), s.n, #)");

  private static final List<String> HOOKS =
      List.of("before_row", "after_row", "after_row", "after_statement", "function");
  private static final List<String> ISOLATION_LEVELS =
      List.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE");

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          Stream.of(Kind.values())
              .map(
                  kind ->
                      kind
                          + (kind == Kind.PROTECTED
                              ? ": {token: true, token_condition: 'value % 2 = 0'}"
                              : ": {}"))
              .collect(Collectors.joining("\n")),
          Stream.of(Kind.values())
              .map(kind -> kind.getSchema(kind.name()) + kind.getSchema("plain_" + kind))
              .collect(Collectors.joining("", NESTING, AUDIT + PARENT_TRIGGERS)));

  private final Random random = new Random();

  @ParameterizedTest
  @EnumSource
  void replicatedTableBehavesLikeAPlainOne(Kind kind) throws Exception {
    random.setSeed(SEED + kind.name().hashCode());
    int changedCount = 0;
    try (Connection connection = cluster.connect("head");
        Connection admin = cluster.connectAsAdmin("head")) {
      // Index scans make the order of rows independent of their size.
      Sql.execute(
          connection,
          "SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off;"
              + " SET enable_mergejoin = off; SET jit = off; SET synchronous_commit = off");
      for (int index = 0; index < TRANSACTION_COUNT; index++) {
        if (random.nextBoolean()) {
          Sql.execute(admin, "SELECT setval('rowship.lookup_limit', 1)");
        }
        Sql.execute(connection, "BEGIN ISOLATION LEVEL " + ISOLATION_LEVELS.get(index % 3));
        do {
          changedCount += runOnBothTables(connection, kind) ? 1 : 0;
          if (random.nextInt(8) == 0) {
            // This ends the transaction's counter window.
            Sql.execute(
                admin,
                "SELECT count(nextval('rowship.change_counter')) FROM generate_series(1, 1020)");
          }
        } while (random.nextInt(3) > 0);
        Sql.execute(connection, random.nextInt(10) == 0 ? "ROLLBACK" : "COMMIT");
        if (index % 25 == 24) {
          assertOfficesEqual(kind);
        }
      }
    }
    assertThat(changedCount).isGreaterThan(TRANSACTION_COUNT);
    String auditQuery =
        "SELECT concat_ws(' ', id, value, count(*)) FROM audit GROUP BY id, value ORDER BY 1";
    assertThat(cluster.queryStrings("depot", auditQuery))
        .isEqualTo(cluster.queryStrings("head", auditQuery));
  }

  /** Returns whether the statement changed the rows. */
  private boolean runOnBothTables(Connection connection, Kind kind) throws Exception {
    StringBuilder script = new StringBuilder("DELETE FROM nested;");
    while (random.nextInt(5) < 3) {
      script.append(
          "INSERT INTO nested VALUES (DEFAULT, '%s', %s, %s);"
              .formatted(
                  pickItem(HOOKS), random.nextInt(3), Sql.quoteLiteral(createStatement(kind))));
    }
    int copiedNumber = random.nextInt(15) == 0 ? random.nextInt(KEY_COUNT) : -1;
    script.append(copiedNumber < 0 ? createStatement(kind) : "");
    String before = readRows(connection, kind.name());
    String expected = runScript(connection, "plain_" + kind, script.toString(), copiedNumber);
    assertThat(runScript(connection, kind.name(), script.toString(), copiedNumber))
        .as("%s on the rows %s", script, before)
        .isEqualTo(expected);
    return !before.equals(readRows(connection, kind.name()));
  }

  /** Returns the table's rows afterwards, or the SQLSTATE of the error. */
  private static String runScript(
      Connection connection, String table, String script, int copiedNumber)
      throws SQLException, IOException {
    Sql.execute(connection, "SAVEPOINT statement");
    try {
      Sql.execute(connection, script.replace("@", table));
      if (copiedNumber >= 0) {
        String key =
            Sql.queryOne(
                connection,
                "SELECT " + table + "_key(?)::text",
                row -> row.getString(1),
                copiedNumber);
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY " + table + " (id, n, value) FROM STDIN",
                new StringReader(key + "\t" + copiedNumber + "\t0\n"));
      }
      return readRows(connection, table);
    } catch (SQLException e) {
      Sql.execute(connection, "ROLLBACK TO statement");
      assertThat(e.getSQLState())
          .as("%s: %s", script, e.getMessage())
          .isIn("23503", "23505", "23514", "27000", "21000");
      return e.getSQLState();
    }
  }

  private static String readRows(Connection connection, String table) throws SQLException {
    return Sql.query(
            connection,
            "SELECT concat_ws(' ', id, n, value) FROM " + table + " ORDER BY id",
            row -> row.getString(1))
        .toString();
  }

  private static void assertOfficesEqual(Kind kind) throws SQLException {
    long tableId =
        cluster.queryLong(
            "head",
            "SELECT table_id FROM rowship.replicated_table WHERE relation = ?::regclass",
            "public." + kind);
    String query =
        """
        SELECT string_agg(line, ';' ORDER BY line) FROM (
          SELECT (to_jsonb(t) - '{_counter,_source}'::text[])::text AS line FROM public.%s t
          UNION ALL SELECT d::text FROM rowship.tombstone_%s d) lines
        """
            .formatted(kind, tableId);
    cluster.waitUntilValue("depot", query, cluster.queryString("head", query));
    assertThat(
            cluster.queryStrings(
                "depot",
                "SELECT key FROM rowship.conflict_entry UNION ALL SELECT key FROM rowship.missing_base"))
        .isEmpty();
  }

  private String createStatement(Kind kind) {
    // ANY leaves the planner one scan and one join order, whatever the statistics are.
    String template =
        pickItem(STATEMENTS)
            .replace(
                "^",
                kind == Kind.PARTITIONED ? pickItem(List.of("@", "@", "@_low", "@_high")) : "@")
            .replace("ON t.id = @_key(s.n)", "ON t.id = ANY (ARRAY[@_key(s.n)])")
            .replace("~", "(SELECT generate_series(f, f + # % 4) AS n FROM (SELECT # AS f) f) s")
            .replace(
                "WHERE n", "WHERE id = ANY (ARRAY(SELECT @_key(generate_series(0, 20)))) AND n");
    Matcher numbers = Pattern.compile("#").matcher(template);
    return numbers.replaceAll(match -> String.valueOf(random.nextInt(KEY_COUNT)));
  }

  private String pickItem(List<String> items) {
    return items.get(random.nextInt(items.size()));
  }
}
