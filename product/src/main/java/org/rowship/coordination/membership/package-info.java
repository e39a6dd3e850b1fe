/** Moves and retires offices, finds a moved office's parent, and takes a retired one's edits. */
package org.rowship.coordination.membership;
