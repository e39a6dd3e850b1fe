package org.rowship.platform.text;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses durations such as {@code 90}, {@code 1.5s} and {@code 2m}. The default unit is seconds.
 */
public final class Durations {
  public static final String EXPECTED_FORM = "a duration such as 90, 500ms, 30s, 5m, 2h or 7d";

  private static final Pattern FORMAT = Pattern.compile("(\\d{1,7}(?:\\.\\d+)?) ?([a-z]*)");
  private static final Map<String, Integer> MILLIS_BY_UNIT =
      Map.of(
          "ms",
          1,
          "",
          1000,
          "s",
          1000,
          "m",
          60_000,
          "min",
          60_000,
          "h",
          3_600_000,
          "d",
          86_400_000);

  private Durations() {}

  /** Returns null if {@code text} is not {@link #EXPECTED_FORM}. */
  public static @Nullable Duration tryParse(String text) {
    Matcher matcher = FORMAT.matcher(text.strip());
    Integer unitMillis = matcher.matches() ? MILLIS_BY_UNIT.get(matcher.group(2)) : null;
    return unitMillis == null
        ? null
        : Duration.ofMillis(
            new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unitMillis)).longValue());
  }
}
