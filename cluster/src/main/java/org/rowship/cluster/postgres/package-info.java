/** Creates and runs PostgreSQL servers. */
package org.rowship.cluster.postgres;
