/** Turns a database into an office, and back: the steps of init, join and uninstall. */
package org.rowship.app.setup;
