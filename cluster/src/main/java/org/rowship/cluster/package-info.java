/** Runs a whole network on one machine, with an agent and a PostgreSQL server for each office. */
package org.rowship.cluster;
