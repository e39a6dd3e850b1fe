package org.rowship.operations.antientropy;

import org.rowship.core.verify.MovedRows;
import org.rowship.core.version.VersionVector;

/**
 * One pass over a table's ranges. The first records the rows for which one office has nothing, and
 * handles all other differences. If there are such rows, a second pass delivers those that are not
 * {@code movedRows}.
 *
 * @param awaitedChanges what either office had applied at the end of the first pass. An edit in
 *     transit hides a moved row's old key, and its base is recorded as absent only on arrival.
 */
record TablePass(MovedRows movedRows, boolean isFirst, VersionVector awaitedChanges) {}
