/** Set-based statements on rows, tombstones, conflict entries and the outbox. */
package org.rowship.storage.store;
