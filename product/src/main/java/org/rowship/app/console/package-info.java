/** Serves the web console: its files, its login and the data of its pages. */
package org.rowship.app.console;
