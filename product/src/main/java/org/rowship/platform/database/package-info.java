/** JDBC connections, their session settings, and SQL helpers. */
package org.rowship.platform.database;
