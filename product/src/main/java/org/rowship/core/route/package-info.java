/** The links that data and messages take at present, and the choice of an office's uplink. */
package org.rowship.core.route;
