/** The decisions of an office that replaces a destroyed head office. */
package org.rowship.core.promotion;
