/** The agent's authenticated HTTP server, and its client. */
package org.rowship.platform.admin;
