/** Probes the network to tell when all offices have converged, and which changes are destroyed. */
package org.rowship.operations.convergence;
