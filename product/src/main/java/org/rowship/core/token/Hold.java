package org.rowship.core.token;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowKey;

/**
 * A call of {@code acquire_table_tokens}, as one step sees it. Its keys stay in the database.
 *
 * @param requestId the waiting request, or null if the call has all its tokens
 * @param tableToken the key of the table token if the call is for the whole table
 * @param nextKeys the first keys after {@link TokenNode#getCursor}, in unsigned byte order
 * @param recalledKeys those of {@link TokenNode#getRecalledKeys()} that belong to the call
 */
public record Hold(
    @Nullable Long requestId,
    int tableId,
    @Nullable RowKey tableToken,
    List<RowKey> nextKeys,
    Set<RowKey> recalledKeys) {
  /** Returns the keys whose tokens a step reads for this hold. */
  public List<RowKey> getObservedKeys() {
    return Stream.concat(Stream.ofNullable(tableToken), nextKeys.stream()).toList();
  }

  boolean covers(RowKey recalledKey) {
    return tableToken == null
        ? recalledKeys.contains(recalledKey)
        : recalledKey.tableId() == tableId || recalledKey.equals(tableToken);
  }
}
