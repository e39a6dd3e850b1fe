/** Replaces a destroyed head office by one of its children. */
package org.rowship.coordination.promotion;
