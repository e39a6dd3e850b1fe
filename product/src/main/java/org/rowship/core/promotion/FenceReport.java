package org.rowship.core.promotion;

import org.rowship.core.token.RecoveryReport;
import org.rowship.core.topology.Promotions;

/**
 * An office's answer to one that is being promoted. The office has first stored {@code promotions},
 * closed the links that they refuse, and logged all that those links delivered.
 *
 * @param migrationVersion the last migration that it has received
 * @param headId the head office with which its agent's session has started
 */
public record FenceReport(
    Promotions promotions, RecoveryReport recovery, int migrationVersion, int headId) {}
