/** Starts, signals and waits for processes. */
package org.rowship.cluster.process;
