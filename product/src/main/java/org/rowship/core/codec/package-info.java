/** The binary encoding and compression of changes and version vectors. */
package org.rowship.core.codec;
