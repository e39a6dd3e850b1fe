/**
 * Snapshot transfers: a neighbor's rows themselves, for a first copy or in place of a long replay.
 * The sender builds and stores one, and the receiver merges it by a table exchange or in place.
 */
package org.rowship.replication.snapshot;
