/** What higher layers can know of an office's replication. */
package org.rowship.replication.progress;
