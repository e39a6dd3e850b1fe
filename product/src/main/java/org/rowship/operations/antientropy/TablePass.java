package org.rowship.operations.antientropy;

import org.rowship.core.verify.MovedRows;

/**
 * One pass over a table's ranges. The first records the rows for which one office has nothing, and
 * handles all other differences. If there are such rows, a second pass delivers those that are not
 * {@code movedRows}.
 */
record TablePass(MovedRows movedRows, boolean isFirst) {}
