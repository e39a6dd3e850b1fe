/**
 * Keeps the constraints that span rows when offices' changes violate them only together: it evicts
 * the lower ranked row of a collision, and reports orphans.
 */
package org.rowship.replication.constraint;
