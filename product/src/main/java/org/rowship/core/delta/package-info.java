/** Column deltas: an encoding of one link, which omits the columns that an update has kept. */
package org.rowship.core.delta;
