package org.rowship.coordination.promotion;

import java.util.function.Supplier;
import org.rowship.coordination.recovery.PromotionGuard;
import org.rowship.core.token.RecoveryReport;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.log.LogWriter;

/** The parts of an agent's session that a promotion uses. */
public record PromotionContext(
    Replication replication,
    Rpc rpc,
    ConnectionPool pool,
    LogWriter writer,
    PromotionFile file,
    PromotionGuard guard,
    Supplier<RecoveryReport> recoveryReport) {}
