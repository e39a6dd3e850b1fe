package org.rowship.coordination.token;

import com.google.common.collect.Iterables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.Token;
import org.rowship.core.token.TokenFence;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;

/**
 * Finds the releases to a former head office that a {@link TokenFence} blocks. The head office
 * takes such a token by a revocation, which the guard does not check.
 */
final class FencedReleases {
  private FencedReleases() {}

  static List<RowKey> findKeys(
      Connection connection,
      SchemaVersion table,
      Map<RowKey, Token> tokens,
      Set<Integer> formerHeadIds)
      throws SQLException {
    List<Change> released = new ArrayList<>();
    tokens.forEach(
        (key, token) -> {
          if (formerHeadIds.contains(token.holderId()) && token.authorId() != token.holderId()) {
            released.add(Change.ofKey(key, table.id()));
          }
        });
    List<RowKey> keys = new ArrayList<>();
    if (released.isEmpty() || !Sql.queryBoolean(connection, "SELECT rowship.is_fencing()")) {
      return keys;
    }
    for (Change release :
        Iterables.concat(
            new RowStore(connection, table).readStamps(released, false),
            new TombstoneStore(connection, table).readStamps(released))) {
      if (Sql.queryBoolean(
          connection,
          "SELECT rowship.is_fenced(?, ?)",
          release.id().origin(),
          release.id().counter())) {
        keys.add(release.key());
      }
    }
    return keys;
  }
}
