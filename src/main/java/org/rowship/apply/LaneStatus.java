package org.rowship.apply;

import java.time.Instant;

/** Why the changes of {@code officeId} have been waiting since {@code blockedAt}. */
public record LaneStatus(int officeId, Instant blockedAt, String cause) {}
