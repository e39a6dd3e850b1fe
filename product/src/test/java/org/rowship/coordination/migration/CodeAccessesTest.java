package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CodeAccessesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      value = {
        "SELECT x, y FROM a, ONLY s.b t JOIN (\"C\"\"\" JOIN d USING (k)) ON true, e ORDER BY x, y # [C\", a, d, e, s.b] # []",
        "SELECT extract(day FROM x), y IS DISTINCT FROM z, 'FROM b' FROM f(x, y) -- FROM c # [] # []",
        "WITH a AS (TABLE b), c (x) AS (VALUES (1), (2)) INSERT INTO w SELECT FROM a, c # [b] # [w]",
        "INSERT INTO w SELECT DISTINCT x FROM (SELECT x, y FROM a) t ON CONFLICT DO UPDATE SET x = 1, y = 2 # [a] # [w]",
        "UPDATE ONLY w SET x = 1, y = 2 FROM a RETURNING x, y; SELECT FROM b FOR UPDATE OF b # [a, b] # [w]",
        "MERGE INTO w USING a ON true WHEN MATCHED THEN UPDATE SET x = 1, y = 2 # [a] # [w]",
        "DO $$ BEGIN IF EXISTS (TABLE a) THEN ALTER TABLE b ADD FOREIGN KEY (x) REFERENCES c ON UPDATE CASCADE; END IF; END $$ # [a] # []",
        "BEGIN x := count(*) FROM a; CREATE TEMP TABLE w AS TABLE b; CREATE TABLE c (x int GENERATED ALWAYS AS (1) STORED); END # [a, b] # [w]",
        "BEGIN FOR r IN SELECT FROM a LOOP RAISE NOTICE '', x, y USING HINT = z; END LOOP; END # [a] # []",
        "BEGIN EXECUTE E'INSERT INTO w SELECT ' || x || ' FROM a' USING y, 'FROM b'; END # [a] # [w]",
        "DECLARE q text := 'TRUNCATE w'; BEGIN EXECUTE q; COMMENT ON TABLE a IS ''; LOCK TABLE b; END # [] # [w]",
        "SELECT t.from, t.table, 1 AS update FROM a t; SELECT ( FROM # [a] # []"
      })
  void findsTheRelationsOfEachBranch(String code, String expectedReads, String expectedWrites) {
    CodeAccesses accesses = new CodeAccesses(code);
    assertThat(formatNames(accesses.getReads().stream())).isEqualTo(expectedReads);
    assertThat(formatNames(accesses.getWrites().stream().map(CodeAccesses.Write::target)))
        .isEqualTo(expectedWrites);
  }

  private static String formatNames(Stream<CodeAccesses.Relation> relations) {
    return relations
        .map(
            relation ->
                (relation.schema() == null ? "" : relation.schema() + ".") + relation.name())
        .sorted()
        .collect(Collectors.joining(", ", "[", "]"));
  }
}
