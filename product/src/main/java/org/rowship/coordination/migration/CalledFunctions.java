package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/**
 * Finds the names that resolve before a script and not after it, in each branch of the functions
 * that an expression can call. PostgreSQL itself resolves them only when the branch runs.
 */
final class CalledFunctions {
  private static final String UNRESOLVED_NAME = ScriptRunner.UNDEFINED_NAME + "|42702|42725";

  /**
   * Calls are found by name, and a probe can run code, so the owner must be a role whose code the
   * agent runs anyway. PL/pgSQL resolves {@code $1} as a variable of that name.
   */
  private static final String FUNCTIONS =
      ScriptText.CALLED_NAMES
          + """
          SELECT p.oid::int8, prosrc, lanname = 'sql' OR prosrc ~* '#variable_conflict\\s+use_',
            format('<<%I>> DECLARE %s BEGIN ', proname, (
              SELECT string_agg(format('%I %s;', variable, format_type(base_oid, NULL)), ' ')
              FROM unnest(coalesce(proallargtypes, proargtypes), proargnames) WITH ORDINALITY parameter (type_oid, parameter_name, number),
                rowship.get_base_type(type_oid, -1), unnest(ARRAY['$' || number, parameter_name]) variable WHERE variable <> '')),
            (SELECT option_value FROM pg_options_to_table(proconfig) WHERE option_name = 'search_path')
          FROM called JOIN pg_proc p ON proname = name JOIN pg_language l ON l.oid = prolang JOIN pg_roles r ON r.oid = proowner
          WHERE rowship.is_application_object('pg_proc', p.oid, pronamespace) AND lanname IN ('sql', 'plpgsql')
            AND (rolsuper OR pg_has_role(proowner, 'USAGE'))
          """;

  private final Connection connection;
  private final String expression;
  private final Map<Body, List<String>> validProbesByBody = new HashMap<>();

  private record Body(long functionOid, String source) {}

  /** {@code header} opens a block that declares the parameters. */
  private record Definition(Body body, String header, @Nullable String searchPath) {}

  /** Must precede the script. */
  CalledFunctions(Connection connection, String expression) throws SQLException {
    this.connection = connection;
    this.expression = expression;
    for (Definition function : readDefinitions()) {
      validProbesByBody.put(function.body(), findValidProbes(function));
    }
  }

  /**
   * Throws the error of a branch that the script has broken in a function that it left as it was.
   */
  void checkNames() throws SQLException {
    for (Definition function : readDefinitions()) {
      for (String probe : validProbesByBody.getOrDefault(function.body(), List.of())) {
        SQLException failure = runProbe(function, probe);
        if (failure != null && SqlStates.hasState(failure, UNRESOLVED_NAME)) {
          throw ScriptRunner.describeFailure(failure);
        }
      }
    }
  }

  private List<String> findValidProbes(Definition function) throws SQLException {
    List<String> validProbes = new ArrayList<>();
    String prefix = "";
    String suffix = "";
    for (var probe : FunctionProbes.listProbes(new SqlTokens(function.body().source()))) {
      String ends = probe.kind() == FunctionProbes.Kind.DECLARATION ? suffix + "END;" : suffix;
      String code = prefix + probe.code();
      if (runProbe(function, code + ends) == null) {
        validProbes.add(code + ends);
        if (probe.kind() != FunctionProbes.Kind.INDEPENDENT) {
          prefix = code;
          suffix = ends;
        }
      }
    }
    return validProbes;
  }

  private @Nullable SQLException runProbe(Definition function, String probe) throws SQLException {
    SQLException failure = null;
    Savepoint start = connection.setSavepoint();
    try {
      ApplicationSettings.runUpdate(
          connection,
          unused -> {
            Sql.call(
                connection,
                "SELECT pg_catalog.set_config('transaction_read_only', 'on', true), pg_catalog.set_config('search_path', coalesce(?::pg_catalog.text, pg_catalog.current_setting('search_path')), true)",
                function.searchPath());
            Sql.execute(connection, "DO " + Sql.quoteLiteral(function.header() + probe + " END"));
          });
    } catch (SQLException e) {
      if (SqlStates.isLockFailure(e)) {
        throw e;
      }
      failure = e;
    }
    connection.rollback(start);
    connection.releaseSavepoint(start);
    return failure;
  }

  private List<Definition> readDefinitions() throws SQLException {
    return Sql.query(
        connection,
        FUNCTIONS,
        row ->
            new Definition(
                new Body(row.getLong(1), row.getString(2)),
                (row.getBoolean(3) ? "#variable_conflict use_column\n" : "") + row.getString(4),
                row.getString(5)),
        (Object) ScriptText.listNames(expression));
  }
}
