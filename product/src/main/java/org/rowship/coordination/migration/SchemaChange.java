package org.rowship.coordination.migration;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.config.TableConfig;

/**
 * What an administrator asks for.
 *
 * @param script SQL statements, or empty
 * @param role runs the script; null for the owner of the replicated tables
 */
public record SchemaChange(
    String description,
    String script,
    @Nullable String role,
    List<TableConfig> addedTables,
    List<String> removedTables) {
  public static final int MAX_SCRIPT_BYTES = 256 << 10;

  /** Drops a byte order mark, and a BEGIN and COMMIT around the script, which is atomic anyway. */
  public static SchemaChange ofScript(String description, String text, @Nullable String role) {
    String script =
        text.replaceFirst("\\A\\uFEFF", "")
            .replaceFirst(
                "(?is)\\A((?:\\s|--[^\\n]*+)*+)(?:BEGIN|START\\s+TRANSACTION)\\s*;(.*)\\bCOMMIT\\s*;?(?:\\s|--[^\\n]*+)*+\\z",
                "$1$2");
    if (script.isBlank()) {
      throw new IllegalArgumentException(description + " has no statements");
    }
    return new SchemaChange(description, script, role, List.of(), List.of());
  }
}
