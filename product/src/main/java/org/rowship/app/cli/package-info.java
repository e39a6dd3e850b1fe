/** The commands of {@code rowship}. */
package org.rowship.app.cli;
