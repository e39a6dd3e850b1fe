package org.rowship.core.token;

import org.jspecify.annotations.Nullable;

/**
 * The state of a local request.
 *
 * @param keyIndex the index in the request of the key that it waits for
 * @param cause null if the request is granted
 */
public record Answer(long requestId, int keyIndex, @Nullable WaitCause cause) {}
