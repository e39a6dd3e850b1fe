package org.rowship.core.token;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowKey;

/**
 * The offices that wait for a token, in their order.
 *
 * @param cause why the token does not move; null until the manager has read its holder
 */
public record WaitQueue(
    RowKey key, int holderId, List<Integer> officeIds, @Nullable WaitCause cause) {}
