/** The tree of offices and the rules for changing it. */
package org.rowship.core.topology;
