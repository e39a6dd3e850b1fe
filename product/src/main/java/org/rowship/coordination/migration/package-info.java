/**
 * Schema changes: the head office issues numbered migrations, and each office runs them in order.
 */
package org.rowship.coordination.migration;
