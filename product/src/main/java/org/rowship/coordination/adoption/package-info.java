/** Sets an office's existing rows aside, and publishes them as its edits after its first copy. */
package org.rowship.coordination.adoption;
