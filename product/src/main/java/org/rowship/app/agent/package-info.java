/** Connects and starts the services of one office's agent. */
package org.rowship.app.agent;
