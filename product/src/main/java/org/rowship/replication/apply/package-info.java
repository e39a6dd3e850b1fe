/**
 * Applies logged segments to the tables. {@link org.rowship.replication.apply.ApplyScheduler} forms
 * batches, and each batch passes the stages of {@link org.rowship.replication.apply.ApplyPipeline}
 * in one transaction.
 */
package org.rowship.replication.apply;
