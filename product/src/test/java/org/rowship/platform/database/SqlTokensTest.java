package org.rowship.platform.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class SqlTokensTest {
  @Test
  void splitsOnlyAtTheEndsOfStatements() {
    List<String> statements =
        List.of(
            "SELECT ';', 'a'';', E'a''\\';', '\\', \"a;\"\"b\", $x$;$$;$x$, a$b, 1 ?? 2 - 3 / 4;",
            " -- a;b\n/* ; /* ; */ ; */ SELECT $1;",
            "/*/ ; /*/ ; */ ; */ SELECT /**/ 1;",
            "CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2);",
            "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN a THEN 1 END; SELECT 2; END;",
            "CREATE PROCEDURE p() BEGIN ATOMIC END;",
            "SELECT 'unterminated;");
    assertThat(SqlTokens.splitScript(String.join("", statements))).isEqualTo(statements);
  }
}
