/** One version of a row: its key, values, stamp and base. */
package org.rowship.core.change;
