package org.rowship.app.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.PrintStream;
import java.util.function.Supplier;
import org.rowship.platform.config.Json;
import picocli.CommandLine.Option;

/** The {@code --json} option of the commands that report something. */
public final class JsonOption {
  @Option(names = "--json", description = "Print JSON instead of text.")
  private boolean enabled;

  public boolean isEnabled() {
    return enabled;
  }

  /** Returns the stream for progress messages, which must not mix with JSON. */
  public PrintStream getProgressStream() {
    return enabled ? System.err : System.out;
  }

  /** Prints {@code value} as JSON if the option is set, and {@code text} otherwise. */
  public void print(Object value, Supplier<String> text) throws JsonProcessingException {
    System.out.println(
        enabled
            ? Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value)
            : text.get().stripTrailing());
  }
}
