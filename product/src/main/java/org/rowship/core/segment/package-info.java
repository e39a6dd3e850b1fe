/** The units of the log and of a snapshot transfer, and positions in them. */
package org.rowship.core.segment;
