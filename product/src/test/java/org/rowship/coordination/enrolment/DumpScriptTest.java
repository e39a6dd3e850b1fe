package org.rowship.coordination.enrolment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DumpScriptTest {
  private static String replaceNames(String script) {
    return DumpScript.replaceNames(script, "a \"b\"", name -> name.equals("old") ? "new" : name);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE public.old OWNER TO %s;",
        "GRANT SELECT(old) ON TABLE old.old TO reader, %s WITH GRANT OPTION;",
        "ALTER DEFAULT PRIVILEGES FOR ROLE %1$s IN SCHEMA old REVOKE ALL ON TABLES FROM %1$s;",
        "CREATE POLICY old ON public.item TO %1$s, \"x y\", %1$s USING ((a IS DISTINCT FROM old));",
        "-- it's\nCOMMENT ON TABLE t IS E'a''\\\\'; SET SESSION AUTHORIZATION %s;"
      })
  void replacesRoles(String script) {
    for (String name : new String[] {"old", "\"old\""}) {
      assertThat(replaceNames(script.formatted(name))).isEqualTo(script.formatted("\"new\""));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (old text DEFAULT '; GRANT a TO old ;', rowship_database_placeholder int);",
        "CREATE VIEW v AS WITH old AS (SELECT 1 AS \"a\"\"; GRANT a TO old ;\") SELECT FROM old;",
        "CREATE FUNCTION f() AS $_$ $$; GRANT a TO old;\nSET transaction_timeout = 0;\n\\restrict a\n$_$;",
        "ALTER TABLE t OWNER TO \"old\"\"\"; ALTER TABLE t OWNER TO \"old;--\";",
        "/* /* */ ; GRANT a TO old; */ COMMENT ON TABLE t IS 'DATABASE rowship_database_placeholder';"
      })
  void keepsOtherText(String script) {
    assertThat(replaceNames(DumpScript.removeClientCommands(script))).isEqualTo(script);
  }

  @Test
  void replacesTheDatabase() {
    assertThat(replaceNames("ALTER ROLE old IN DATABASE rowship_database_placeholder SET a = 'b';"))
        .isEqualTo("ALTER ROLE \"new\" IN DATABASE \"a \"\"b\"\"\" SET a = 'b';");
  }

  @Test
  void removesOnlyThePrivilegeNamedMaintain() {
    String unchanged = "GRANT SELECT(maintain) ON TABLE maintain TO maintain; GRANT maintain TO a;";
    assertThat(
            DumpScript.removeMaintainPrivilege(
                """
                GRANT SELECT,MAINTAIN,UPDATE ON TABLE t TO a; GRANT SELECT,MAINTAIN ON TABLE t TO a; GRANT MAINTAIN ON TABLE t TO a;
                ALTER DEFAULT PRIVILEGES FOR ROLE a REVOKE MAINTAIN,UPDATE ON TABLES FROM a;"""
                    + unchanged))
        .isEqualToIgnoringWhitespace(
            """
            GRANT SELECT,UPDATE ON TABLE t TO a; GRANT SELECT ON TABLE t TO a;
            ALTER DEFAULT PRIVILEGES FOR ROLE a REVOKE UPDATE ON TABLES FROM a;"""
                + unchanged);
  }

  @Test
  void removesClientCommands() {
    assertThat(
            DumpScript.removeClientCommands(
                "\\restrict a1\nSET a = 0;\nSET transaction_timeout = 0;\n\\unrestrict a1"))
        .isEqualToIgnoringWhitespace("SET a = 0;");
  }
}
