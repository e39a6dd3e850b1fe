/** Sets of change IDs: version vectors with gaps, and dependency vectors. */
package org.rowship.core.version;
