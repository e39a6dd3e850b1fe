/**
 * Upgrades a database of format 1 in place, together with the scripts in {@code sql/upgrade}, and
 * tells the offices each other's releases.
 *
 * <p>Lower layers cannot import this package. Their support for format 1 is in files with {@code
 * Format1} or {@code format1} in their names, and in branches whose comments name that format.
 */
package org.rowship.coordination.upgrade;
