/** Describes the replicated tables, and installs their columns and triggers. */
package org.rowship.storage.catalog;
