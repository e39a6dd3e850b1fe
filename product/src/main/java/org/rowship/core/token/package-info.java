/**
 * The token protocol's decisions: the manager's queues, a holder's turns, suspension after a
 * database start, and when a transfer may be applied.
 */
package org.rowship.core.token;
