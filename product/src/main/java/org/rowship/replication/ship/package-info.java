/** The session with each neighbor: handshake, sending, receiving and acknowledging. */
package org.rowship.replication.ship;
