package org.rowship.core.token;

import org.rowship.core.change.RowKey;

/**
 * A release, a grant or the return of a retired office's token: a replicated change that raises the
 * epoch. It happens only if the key still has the holder and the epoch of {@code token}.
 */
public record Transfer(RowKey key, Token token, int newHolderId) {}
