package org.rowship.operations.doctor;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The result of one check. {@code fix} is null if it passed. */
public record Check(
    String name, Level level, String expected, String actual, @Nullable String fix) {
  /** The fix of a check whose actual value includes the remedy. */
  static final String AS_STATED = "as stated";

  /** How serious a result is. */
  public enum Level {
    OK,
    WARNING,
    ERROR;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static Check require(String name, boolean passed, String expected, String actual, String fix) {
    return new Check(name, passed ? Level.OK : Level.ERROR, expected, actual, passed ? null : fix);
  }

  static Check recommend(String name, boolean passed, String expected, String actual, String fix) {
    return new Check(
        name, passed ? Level.OK : Level.WARNING, expected, actual, passed ? null : fix);
  }

  /** Warns if there are any {@code findings}. */
  static Check recommendNone(String name, List<String> findings, String fix) {
    return recommend(
        name,
        findings.isEmpty(),
        "none",
        findings.isEmpty() ? "none" : String.join(", ", findings),
        fix);
  }

  String formatFailure() {
    return "%s: expected %s, actual %s. Fix: %s".formatted(name, expected, actual, fix);
  }
}
