/**
 * The {@code verify} command's comparison of all offices, its repair by majority and its report.
 */
package org.rowship.operations.verify;
