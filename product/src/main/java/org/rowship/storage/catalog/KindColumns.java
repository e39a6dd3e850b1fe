package org.rowship.storage.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.ChangeKind;

/**
 * How a record with the outbox's columns holds a {@link ChangeKind}, at no cost to other changes:
 * {@code token_holder} has a flag above the office ID, and a key change has its new key in {@code
 * row_values}. Tombstones and losers store the new key in their column {@code new_key}.
 */
public final class KindColumns {
  private static final int EDIT_FLAG = 1 << 16;
  private static final int KEY_CHANGE_FLAG = 1 << 17;

  /** Unlike {@link #EDIT_FLAG}, it gives each change a kind, which a list of writers needs. */
  private static final int CHECKED_EDIT_FLAG = 1 << 18;

  private KindColumns() {}

  /**
   * Returns SQL to append to the {@code token_holder} of an application's change of {@code table}.
   */
  static String getEditFlag(Table table) {
    if (!table.writers().admitsAll()) {
      return " | " + CHECKED_EDIT_FLAG;
    }
    return table.token() ? " | " + EDIT_FLAG : "";
  }

  /** Returns SQL to append to the {@code token_holder} of a change. {@code newKey} may be null. */
  public static String getKeyChangeFlag(String newKey) {
    return " | CASE WHEN %s IS NULL THEN 0 ELSE %s END".formatted(newKey, KEY_CHANGE_FLAG);
  }

  /** Returns SQL for the {@code row_values} of a delete. */
  public static String getDeleteValues(String newKey) {
    return "convert_to(" + newKey + ", 'UTF8')";
  }

  /**
   * Returns SQL for the key of {@code row} as a {@link ChangeKind#newKey}. It runs no user's cast.
   */
  static String getNewKey(SchemaVersion schemaVersion, String row) {
    return schemaVersion.keyColumns().stream()
        .map(
            column -> {
              String value = row + "." + column.getQuotedName();
              if (column.baseType().equals("timestamptz")) {
                return "rowship.convert_to_jsonb_in_utc(" + value + ")";
              }
              return Set.of("enum", "other").contains(column.baseType())
                  ? column.toText(value)
                  : value;
            })
        .collect(Collectors.joining(", ", "rowship.limit_new_key(jsonb_build_array(", ")::text)"));
  }

  /** Returns the bytes of a change's new key, for a parameter. */
  public static byte @Nullable [] encodeNewKey(Change change) {
    String newKey = change.kind().newKey();
    return newKey == null ? null : newKey.getBytes(UTF_8);
  }

  public static int removeFlags(int tokenHolderColumn) {
    return tokenHolderColumn & ~(EDIT_FLAG | KEY_CHANGE_FLAG | CHECKED_EDIT_FLAG);
  }

  /** Gives {@code change}, which has the record's {@code row_values}, the kind of that record. */
  public static Change applyFlags(Change change, int tokenHolderColumn) {
    byte[] values = change.values();
    ChangeKind kind;
    if ((tokenHolderColumn & KEY_CHANGE_FLAG) != 0 && values != null) {
      kind = ChangeKind.ofKeyChange(new String(values, UTF_8));
      values = null;
    } else if ((tokenHolderColumn & CHECKED_EDIT_FLAG) != 0
        || ((tokenHolderColumn & EDIT_FLAG) != 0 && change.mayBeTransfer())) {
      kind = ChangeKind.EDIT;
    } else {
      return change;
    }
    return new Change(
        change.key(), change.schemaVersionId(), values, change.stamp(), change.base(), kind);
  }
}
