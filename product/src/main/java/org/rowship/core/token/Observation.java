package org.rowship.core.token;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.VersionVector;

/**
 * What an office's database shows, read after the messages that a step handles were received.
 *
 * @param nowMillis by a monotonic clock, which only paces retries and turns
 * @param requests the keys of each waiting local request, by its ID
 * @param tableTokens the table tokens that may rest here, and return to the manager when unused
 * @param tokens omits the keys that could not be read
 * @param changeCounter the last value drawn from this office's change counter
 * @param revocableIds the retired offices whose changes the manager has; see {@link RevocationGate}
 * @param failedTransfers those whose last attempt raised an error other than a lock failure
 */
public record Observation(
    long nowMillis,
    Map<Long, List<RowKey>> requests,
    List<Hold> holds,
    Set<RowKey> tableTokens,
    Map<RowKey, Token> tokens,
    boolean isSuspended,
    long changeCounter,
    ManagerChannel managerChannel,
    VersionVector logged,
    VersionVector applied,
    Set<Integer> retiredIds,
    Set<Integer> revocableIds,
    Set<Transfer> failedTransfers) {}
