package org.rowship.coordination.migration;

import java.util.Map;
import java.util.Set;

/**
 * A column's type in PostgreSQL's catalog.
 *
 * @param baseName the built-in type below any domains, or empty for a user-defined type
 * @param modifier the base type's, or -1
 */
record ColumnType(long oid, String baseName, int modifier, boolean isDomain) {
  private static final int MODIFIER_HEADER = 4;
  private static final Map<String, Integer> INTEGER_DIGITS =
      Map.of("int2", 5, "int4", 10, "int8", 19);
  private static final Set<String> STRING_TYPES = Set.of("text", "varchar");
  private static final Set<String> SIZED_TYPES =
      Set.of("_varchar", "varbit", "time", "timetz", "timestamp", "timestamptz");

  /** Returns whether {@code target} holds each value of this type without loss. */
  boolean canWidenTo(ColumnType target) {
    if (oid == target.oid && modifier == target.modifier) {
      return true;
    } else if (target.isDomain) {
      return false;
    } else if (target.baseName.equals("numeric")) {
      return (baseName.equals("numeric") || INTEGER_DIGITS.containsKey(baseName))
          && (target.modifier < 0
              || (target.getScale() >= getScale()
                  && target.getIntegerDigits() >= getIntegerDigits()));
    } else if (INTEGER_DIGITS.containsKey(baseName)
        && INTEGER_DIGITS.containsKey(target.baseName)) {
      return target.getIntegerDigits() >= getIntegerDigits();
    } else if ((STRING_TYPES.contains(baseName) && STRING_TYPES.contains(target.baseName))
        || (SIZED_TYPES.contains(baseName) && baseName.equals(target.baseName))) {
      return target.modifier < 0 || (modifier >= 0 && target.modifier >= modifier);
    }
    return baseName.equals("float4") && target.baseName.equals("float8");
  }

  /** Returns the declared scale of a numeric, which is a signed 11-bit field, and otherwise 0. */
  int getScale() {
    return baseName.equals("numeric") && modifier >= 0
        ? (modifier - MODIFIER_HEADER) << 21 >> 21
        : 0;
  }

  private int getIntegerDigits() {
    return INTEGER_DIGITS.getOrDefault(
        baseName,
        modifier < 0 ? Integer.MAX_VALUE : ((modifier - MODIFIER_HEADER) >> 16) - getScale());
  }
}
