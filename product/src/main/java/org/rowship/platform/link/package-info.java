/** Mutually authenticated connections between an office and its neighbors. */
package org.rowship.platform.link;
