package org.rowship.app.cli;

import java.time.Duration;
import org.rowship.platform.text.Durations;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses an option with {@link Durations}. */
final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    Duration duration = Durations.tryParse(text);
    if (duration == null) {
      throw new TypeConversionException(
          "expected " + Durations.EXPECTED_FORM + ", but got '" + text + "'");
    }
    return duration;
  }
}
