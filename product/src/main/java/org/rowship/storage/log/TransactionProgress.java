package org.rowship.storage.log;

/**
 * How much of one large transaction of the office {@code originId} is sent or applied. A backlog
 * shrinks only when all of it is.
 */
public record TransactionProgress(int originId, long totalRows, long doneRows) {}
