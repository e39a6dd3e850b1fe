/**
 * Schedules the background comparison with each neighbor, and delivers the changes that either
 * office claims but lacks.
 */
package org.rowship.operations.antientropy;
