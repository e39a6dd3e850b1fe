package org.rowship.platform.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;

/** The names of a table's scope columns, as written in SQL. Only the names count for equality. */
public final class ScopeConfig {
  public static final ScopeConfig NONE = of(List.of());

  private final List<String> columnNames;
  private final String location;

  /** {@code location} precedes each error, like {@code "network.yaml: line 7: "}. */
  ScopeConfig(List<String> columnNames, String location) {
    this.columnNames = List.copyOf(columnNames);
    this.location = location;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static ScopeConfig of(List<String> columnNames) {
    return new ScopeConfig(columnNames, "");
  }

  @JsonValue
  public List<String> getColumnNames() {
    return columnNames;
  }

  public boolean isEmpty() {
    return columnNames.isEmpty();
  }

  /** Returns {@code cause} after the file and the line that state the scope, if there are any. */
  public String describeError(String cause) {
    return location + cause;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ScopeConfig scope && columnNames.equals(scope.columnNames);
  }

  @Override
  public int hashCode() {
    return columnNames.hashCode();
  }

  @Override
  public String toString() {
    return String.join(",", columnNames);
  }
}
