/**
 * Measures each office, exchanges the reports along the tree, and derives the one status that the
 * commands, the SQL views, the metrics and the console show.
 */
package org.rowship.operations.status;
