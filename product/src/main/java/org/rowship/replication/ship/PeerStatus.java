package org.rowship.replication.ship;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.storage.log.TransactionProgress;

/**
 * The link to one neighbor, as this office sees it.
 *
 * @param lastContact when the peer's last message arrived
 * @param lastError why the last link closed
 * @param backlogRows changes in this office's log that the peer has not acknowledged
 * @param backlogBytes their stored size
 * @param oldestUnshippedAt when the oldest of them entered this office's log
 * @param sentRows changes sent since the agent connected to its database
 * @param saturated whether those changes wait because the link is slow and full of others
 * @param snapshotTransfer the snapshot transfer from this peer, if one is running
 * @param largeTransactions those that are being sent to the peer
 */
public record PeerStatus(
    int peerId,
    boolean connected,
    @Nullable Instant lastContact,
    @Nullable String lastError,
    long backlogRows,
    long backlogBytes,
    @Nullable Instant oldestUnshippedAt,
    long sentRows,
    long sentBytes,
    long receivedRows,
    long receivedBytes,
    boolean saturated,
    @JsonProperty("state_transfer") @Nullable TransferProgress snapshotTransfer,
    List<TransactionProgress> largeTransactions) {}
