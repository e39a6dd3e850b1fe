package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class ScriptTextTest {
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
    assertThat(new ScriptText(String.join("", statements)).getStatements())
        .extracting(ScriptText.Statement::text)
        .isEqualTo(statements);
  }

  @Test
  void findsCodeAcrossCommentsAndInsideLiterals() {
    Pattern pattern = Pattern.compile("ALTER[^;]*USING");
    assertThat(new ScriptText("ALTER \"a;\" -- ;\n USING").containsCode(pattern)).isTrue();
    assertThat(new ScriptText("DO $$ EXECUTE 'ALTER /* ; */ USING' $$").containsCode(pattern))
        .isTrue();
    assertThat(new ScriptText("ALTER a; USING -- ALTER USING").containsCode(pattern)).isFalse();
  }
}
