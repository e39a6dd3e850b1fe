package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TypeConversionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER COLUMN "grams" TYPE bigint USING "grams"::bigint | false
          ALTER type SET DATA TYPE numeric(12, 2) USING (type::NUMERIC(12,2)), ADD note text | false
          ALTER code TYPE varchar(40) COLLATE "C" USING CAST(code AS varchar(40)); SELECT 1 | false
          ALTER grams TYPE bigint USING grams | false
          ALTER grams TYPE bigint, ADD UNIQUE USING INDEX by_grams | false
          ALTER grams TYPE bigint USING grams::bigint * 2 | true
          ALTER grams TYPE bigint USING CAST(grams AS bigint) + CAST(1 AS bigint) | true
          ALTER grams TYPE bigint USING (grams) + (1) | true
          ALTER grams TYPE bigint USING "Grams"::bigint | true
          ALTER code TYPE text USING 'code'::text | true
          ALTER code TYPE varchar(40) USING code::varchar(4) | true
          ALTER id TYPE bigint USING id::bigint, ALTER COLUMN grams TYPE bigint /* ; */ USING -grams | true
          """)
  void findsEachClauseThatIsNoPlainCast(String clauses, boolean isComputed) {
    assertThat(TypeConversions.hasComputedConversion("ALTER TABLE item " + clauses))
        .isEqualTo(isComputed);
  }
}
