/**
 * Finds the rows and schema objects that differ between offices, and copies rows between them. Both
 * {@code verify} and anti-entropy use it.
 *
 * <p>Each office opens an MVCC snapshot, states its version vector, and sums 64-bit hashes of its
 * rows into buckets. Rows with a change that some snapshot lacks are in transit, and are compared
 * individually instead. Bucket sums, and then keys, are sent only where the sums of their groups
 * differ.
 */
package org.rowship.operations.comparison;
