/** Formats tables and units for a terminal. */
package org.rowship.platform.text;
