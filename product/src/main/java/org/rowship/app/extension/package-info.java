/** The interface through which another module adds commands and endpoints. */
package org.rowship.app.extension;
