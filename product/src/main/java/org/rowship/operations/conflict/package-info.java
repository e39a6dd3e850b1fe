/** Reads, resolves and expires the entries of the conflict log, and sets rejected rows aside. */
package org.rowship.operations.conflict;
