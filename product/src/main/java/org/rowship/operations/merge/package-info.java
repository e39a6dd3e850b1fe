/** The head office's merger, which calls each table's merge function for its open conflicts. */
package org.rowship.operations.merge;
