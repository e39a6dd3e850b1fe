/** Which keys an office holds. */
package org.rowship.core.subset;
