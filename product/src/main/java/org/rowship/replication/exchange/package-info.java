/**
 * Merges a snapshot without blocking writers: builds shadow tables on all cores, keeps them
 * current, and exchanges their files with the live tables' in one short transaction. {@link
 * org.rowship.replication.exchange.TableExchange} is the entry point.
 */
package org.rowship.replication.exchange;
