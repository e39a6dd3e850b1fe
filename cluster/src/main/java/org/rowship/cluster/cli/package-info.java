/** The commands for the local cluster, the demo and the benchmark. */
package org.rowship.cluster.cli;
