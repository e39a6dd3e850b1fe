package org.rowship.operations.conflict;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;
import org.rowship.platform.config.Json;

/**
 * What a resolution would do.
 *
 * @param effects the first of the {@code rowCount} rows that it changes
 * @param digest of all values that it replaces. A trigger can make the new values differ each time
 */
public record ResolutionPreview(List<RowEffect> effects, int rowCount, String digest) {
  private static final int MAX_EFFECT_COUNT = 100;

  static ResolutionPreview ofEffects(List<RowEffect> effects) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (RowEffect effect : effects) {
      hasher.putBytes(Json.encode(List.of(effect.table(), effect.rowKey(), effect.action())));
      effect
          .columns()
          .forEach(
              column ->
                  hasher.putBytes(Json.encode(Arrays.asList(column.name(), column.before()))));
    }
    return new ResolutionPreview(
        effects.stream().limit(MAX_EFFECT_COUNT).toList(),
        effects.size(),
        hasher.hash().toString());
  }
}
