package org.rowship.storage.log;

import java.time.Instant;

/** Why the changes of {@code officeId} have been waiting since {@code blockedAt}. */
public record ChannelStatus(int officeId, Instant blockedAt, String cause) {}
