/** The messages of a link, and the rules for what to send and how fast. */
package org.rowship.core.shipping;
