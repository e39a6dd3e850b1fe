/** Which keys belong to expired partitions. */
package org.rowship.core.expiry;
