package org.rowship.app.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses durations such as {@code 90}, {@code 1.5s} and {@code 2m}. The default unit is seconds.
 */
final class DurationConverter implements ITypeConverter<Duration> {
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

  @Override
  public Duration convert(String text) {
    Matcher matcher = FORMAT.matcher(text.strip());
    if (!matcher.matches() || !MILLIS_BY_UNIT.containsKey(matcher.group(2))) {
      throw new TypeConversionException(
          "expected a duration such as 90, 500ms, 30s, 5m, 2h or 7d, but got '" + text + "'");
    }
    int unitMillis = Objects.requireNonNull(MILLIS_BY_UNIT.get(matcher.group(2)));
    return Duration.ofMillis(
        new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unitMillis)).longValue());
  }
}
