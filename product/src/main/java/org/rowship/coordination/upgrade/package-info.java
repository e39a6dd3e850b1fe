/**
 * Upgrades a database of an earlier format in place, together with the scripts in {@code
 * sql/upgrade}, and tells the offices each other's releases.
 */
package org.rowship.coordination.upgrade;
