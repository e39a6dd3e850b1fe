package org.rowship.operations.conflict;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;

/**
 * What a resolution would do.
 *
 * @param effects the first of the {@code rowCount} rows that it changes
 * @param digest of all values that it replaces. A trigger can make the new values differ each time
 */
public record ResolutionPreview(List<RowEffect> effects, int rowCount, String digest) {
  private static final int MAX_EFFECT_COUNT = 100;

  private static final String QUERY = Sql.readScript("row_effects.sql");

  /** {@code connection} is in the transaction that has resolved the conflict. */
  static ResolutionPreview readPreview(Connection connection, long conflictId) throws SQLException {
    Hasher hasher = Hashing.sha256().newHasher();
    List<RowEffect> effects = new ArrayList<>();
    AtomicInteger rowCount = new AtomicInteger();
    Sql.forEachRow(
        connection,
        QUERY,
        row -> {
          hasher.putBytes(row.getBytes(1));
          if (rowCount.incrementAndGet() <= MAX_EFFECT_COUNT) {
            effects.add(Json.decode(row.getBytes(2), RowEffect.class));
          }
        },
        conflictId,
        MAX_EFFECT_COUNT);
    return new ResolutionPreview(effects, rowCount.get(), hasher.hash().toString());
  }
}
