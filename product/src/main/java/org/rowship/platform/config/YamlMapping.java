package org.rowship.platform.config;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Database;
import org.rowship.platform.text.Durations;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.reader.UnicodeReader;
import org.yaml.snakeyaml.resolver.Resolver;

/** A YAML mapping whose errors name the file and the line. */
final class YamlMapping {
  private final Path file;
  private final int line;
  private final String description;
  private final Map<String, NodeTuple> entries = new LinkedHashMap<>();

  private YamlMapping(Path file, int line, String description, @Nullable Node node) {
    this.file = file;
    this.line = line;
    this.description = description;
    if (node == null || node.getTag().equals(Tag.NULL)) {
      return;
    }
    if (!(node instanceof MappingNode mapping)) {
      throw createError(line, description + " must be a mapping of keys to values");
    }
    for (NodeTuple entry : mapping.getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode key)) {
        throw createError(getLine(entry), "a key in " + description + " must be a name");
      }
      if (entries.put(key.getValue(), entry) != null) {
        throw createError(
            getLine(entry), "duplicate key '" + key.getValue() + "' in " + description);
      }
    }
  }

  static YamlMapping read(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      LoaderOptions options = new LoaderOptions();
      ParserImpl parser = new ParserImpl(new StreamReader(new UnicodeReader(input)), options);
      return new YamlMapping(
          file, 1, "the file", new Composer(parser, new Resolver(), options).getSingleNode());
    } catch (MarkedYAMLException e) {
      // The exception's own message quotes the line, which may hold a password.
      throw new IllegalArgumentException(
          file
              + ": line "
              + (e.getProblemMark().getLine() + 1)
              + ": invalid YAML: "
              + e.getProblem());
    } catch (YAMLException e) {
      throw new IllegalArgumentException(file + ": not readable as UTF-8 YAML: " + e.getMessage());
    }
  }

  Set<String> getKeys() {
    return entries.keySet();
  }

  void checkKeys(List<String> allowedKeys) {
    for (String key : entries.keySet()) {
      if (!allowedKeys.contains(key)) {
        throw createError(
            key,
            "unknown key '%s' in %s; expected one of %s"
                .formatted(key, description, String.join(", ", allowedKeys)));
      }
    }
  }

  /** Refuses one of {@code keys} without a value, which would otherwise count as missing. */
  void checkValuesPresent(List<String> keys) {
    for (String key : keys.stream().filter(entries::containsKey).toList()) {
      String value = findString(key);
      if (value == null || value.isBlank()) {
        throw createError(
            key, "'" + key + "' of " + description + " has no value; set one or remove the key");
      }
    }
  }

  /** Returns an empty mapping if {@code key} is missing or has no value. */
  YamlMapping getMapping(String key, String childDescription) {
    NodeTuple entry = entries.get(key);
    return entry == null
        ? new YamlMapping(file, line, childDescription, null)
        : new YamlMapping(file, getLine(entry), childDescription, entry.getValueNode());
  }

  @Nullable String findString(String key) {
    NodeTuple entry = entries.get(key);
    if (entry == null || entry.getValueNode().getTag().equals(Tag.NULL)) {
      return null;
    }
    if (!(entry.getValueNode() instanceof ScalarNode scalar)) {
      throw createError(key, "'" + key + "' of " + description + " must be a single value");
    }
    return scalar.getValue();
  }

  /** Returns null if {@code key} is missing. */
  @Nullable List<String> findStringList(String key) {
    NodeTuple entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    if (entry.getValueNode() instanceof SequenceNode sequence
        && sequence.getValue().stream().allMatch(ScalarNode.class::isInstance)) {
      return sequence.getValue().stream().map(node -> ((ScalarNode) node).getValue()).toList();
    }
    throw createError(
        key, "'" + key + "' of " + description + " must be a list, such as [a, b] or []");
  }

  /** Adds the line of {@code key} to an {@link IllegalArgumentException} of {@code check}. */
  void checkValue(String key, Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException e) {
      throw createError(key, String.valueOf(e.getMessage()));
    }
  }

  String getString(String key) {
    String value = findString(key);
    if (value == null) {
      throw createError(key, description + " has no '" + key + "'");
    }
    return value;
  }

  int getInteger(String key, int minimum, int maximum) {
    Integer value = Ints.tryParse(getString(key));
    if (value == null || value < minimum || value > maximum) {
      throw createValueError(key, "an integer from " + minimum + " to " + maximum);
    }
    return value;
  }

  @Nullable Double findPositiveNumber(String key) {
    if (findString(key) == null) {
      return null;
    }
    Double value = Doubles.tryParse(getString(key));
    if (value == null || !Double.isFinite(value) || value <= 0) {
      throw createValueError(key, "a number above 0");
    }
    return value;
  }

  Duration getDuration(String key, Duration defaultValue) {
    Duration value = findString(key) == null ? defaultValue : Durations.tryParse(getString(key));
    if (value == null) {
      throw createValueError(key, Durations.EXPECTED_FORM);
    }
    return value;
  }

  /** Returns false if {@code key} is missing. */
  boolean getBoolean(String key) {
    String value = findString(key);
    return switch (value == null ? "false" : value.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw createValueError(key, "true or false");
    };
  }

  @Nullable HostAndPort findAddress(String key) {
    String value = findString(key);
    try {
      return value == null ? null : OfficeSettings.parseAddress(value);
    } catch (IllegalArgumentException e) {
      throw createValueError(key, "host:port");
    }
  }

  void checkDatabaseUrl(String key) {
    String url = getString(key);
    try {
      var unused = new Database(url);
    } catch (IllegalArgumentException e) {
      throw createError(key, String.valueOf(e.getMessage()));
    }
  }

  IllegalArgumentException createValueError(String key, String expected) {
    return createError(
        key,
        "'%s' of %s must be %s, but is '%s'".formatted(key, description, expected, getString(key)));
  }

  /** Returns an error at the line of {@code key}, or of this mapping if the key is missing. */
  IllegalArgumentException createError(String key, String cause) {
    return new IllegalArgumentException(formatLocation(key) + cause);
  }

  /** Returns what precedes the cause in {@link #createError(String, String)}. */
  String formatLocation(String key) {
    NodeTuple entry = entries.get(key);
    return formatLocation(entry == null ? line : getLine(entry));
  }

  private String formatLocation(int errorLine) {
    return file + ": line " + errorLine + ": ";
  }

  private IllegalArgumentException createError(int errorLine, String cause) {
    return new IllegalArgumentException(formatLocation(errorLine) + cause);
  }

  private static int getLine(NodeTuple entry) {
    return entry.getKeyNode().getStartMark().getLine() + 1;
  }
}
