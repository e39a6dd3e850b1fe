/** Runs the token protocol of {@code core.token} against an office's database and its links. */
package org.rowship.coordination.token;
