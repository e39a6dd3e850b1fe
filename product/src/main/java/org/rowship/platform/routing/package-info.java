/** Routes control messages and remote calls along the tree of offices. */
package org.rowship.platform.routing;
