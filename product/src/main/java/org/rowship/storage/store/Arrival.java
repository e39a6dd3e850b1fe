package org.rowship.storage.store;

/**
 * The local part of an applied row's stamp: the peer that it came from and its position in the log.
 */
public record Arrival(int sourceId, long position) {}
