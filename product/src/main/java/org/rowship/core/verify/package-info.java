/**
 * Decides whether two copies of a row differ, how they merge, and when a background comparison may
 * run.
 */
package org.rowship.core.verify;
