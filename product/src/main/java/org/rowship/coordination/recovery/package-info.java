/**
 * Checks on each connection that an office was neither cloned nor rolled back, halts it if it was,
 * and ends the halt without losing its edits.
 */
package org.rowship.coordination.recovery;
