package org.rowship.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.platform.config.Json;

final class StatusRedactorTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          migration 1 (a.sql) fails and will be retried: could not create "by_mail" (Key (mail)=(private) is duplicated.); correct the rows | migration 1 (a.sql) fails and will be retried: could not create "by_mail"; run 'rowship status' for details
          rows of t differ between a and b, such as {"k": "}; private"}, {"k": "private"}; run verify | rows of t differ between a and b; run verify
          ERROR: rejected Detail: Failing row contains ("private\\") | ERROR: rejected; run 'rowship status' for details
          ERROR: invalid input Where: COPY t, line 1: "private" | ERROR: invalid input; run 'rowship status' for details
          migration 2 (b.sql) waits for $1 \\ "locks" | migration 2 (b.sql) waits for $1 \\ "locks"
          """)
  void removesOnlyWhatCanQuoteARow(String message, String expected) {
    assertThat(StatusRedactor.redactJson(Json.encodeText(List.of(message, "next"))))
        .isEqualTo(Json.encodeText(List.of(expected, "next")));
  }
}
