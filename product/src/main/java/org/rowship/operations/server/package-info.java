/** The PostgreSQL server's settings: which ones Rowship requires, and how it sizes the others. */
package org.rowship.operations.server;
