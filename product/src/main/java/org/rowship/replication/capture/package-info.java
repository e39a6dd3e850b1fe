/**
 * Reads committed transactions from the outbox in commit order, writes them to the log as segments,
 * and closes counter gaps.
 */
package org.rowship.replication.capture;
