/** Simulated links that can be slowed, cut and healed. */
package org.rowship.cluster.proxy;
