/**
 * The benchmarks and the demo. They drive offices only through SQL and a {@link
 * org.rowship.cluster.bench.Deployment}, so they run on one machine or many, and on any release.
 */
package org.rowship.cluster.bench;
