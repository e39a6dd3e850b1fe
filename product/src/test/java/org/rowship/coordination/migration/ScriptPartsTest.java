package org.rowship.coordination.migration;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.platform.config.UnreleasedFeature;

final class ScriptPartsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET a = 1; CREATE INDEX i ON t (a); -- CREATE INDEX CONCURRENTLY\n",
        "COMMENT ON TABLE t IS 'x; CREATE INDEX CONCURRENTLY i ON t (a)';;",
        "SET a = 1",
        "CREATE INDEX \"concurrently\" ON t (a)"
      })
  void keepsOtherScriptsAsTheyAre(String script) {
    assertThat(splitScript(script)).containsExactly(script);
    assertThat(ConcurrentIndex.parseScript(script)).isNull();
  }

  @BeforeEach
  void enableFeature() {
    System.setProperty(UnreleasedFeature.SETTING_NAME, "CONCURRENT_INDEXES");
  }

  @AfterEach
  void disableFeature() {
    System.clearProperty(UnreleasedFeature.SETTING_NAME);
  }

  @Test
  void repeatsTheSettingsInEachPart() {
    assertThat(
            splitScript(
                "SET a = 1;drop index concurrently i;CREATE INDEX CONCURRENTLY i ON t (a);SET b = 2;CREATE INDEX CONCURRENTLY ON t (b);RESET a; -- end"))
        .containsExactly(
            "SET a = 1;drop index i;",
            "SET a = 1;CREATE INDEX CONCURRENTLY i ON t (a);",
            "SET a = 1;SET b = 2;CREATE INDEX CONCURRENTLY ON t (b);");
  }

  @Test
  void storedScriptHasTheSameIndex() {
    ConcurrentIndex index =
        requireNonNull(
            ConcurrentIndex.parseScript(
                "-- Größe\r\ncreate unique index concurrently if not exists \"a\"\"; b\" on only s.\"T\" using btree (a) where b ? ';' -- end"));
    assertThat(index)
        .isEqualTo(
            new ConcurrentIndex(
                "", true, true, "a\"; b", "s.\"T\"", "using btree (a) where b ? ';'"));
    assertThat(ConcurrentIndex.parseScript(index.formatScript(true))).isEqualTo(index);
    assertThat(ConcurrentIndex.parseScript(index.formatScript(false))).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "i", "i ON", "i ON t", "s.i ON t (a)"})
  void refusesMalformedStatement(String rest) {
    assertThatThrownBy(() -> splitScript("CREATE INDEX CONCURRENTLY " + rest))
        .hasMessageContaining("must have the form");
  }

  private static List<String> splitScript(String script) {
    return ScriptParts.splitChange(SchemaChange.ofScript("file.sql", script, null)).stream()
        .map(SchemaChange::script)
        .toList();
  }
}
