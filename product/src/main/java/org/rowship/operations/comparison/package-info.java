/**
 * Finds the rows and schema objects that differ between offices, and copies rows between them. Both
 * {@code verify} and anti-entropy use it.
 */
package org.rowship.operations.comparison;
