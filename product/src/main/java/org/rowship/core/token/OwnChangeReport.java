package org.rowship.core.token;

import java.util.Set;
import org.rowship.core.version.VersionVector;

/**
 * What the other offices have reported of a suspended office's own changes.
 *
 * @param changes the changes of the suspended office that any office has reported
 * @param unansweredIds the offices without a report that can have further changes of it
 * @param caughtUpIds the offices that have answered, and have all that they ever received
 */
public record OwnChangeReport(
    VersionVector changes, Set<Integer> unansweredIds, Set<Integer> caughtUpIds) {}
