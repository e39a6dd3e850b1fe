/** The segment log, its readers' marks, its version vectors and its retention. */
package org.rowship.storage.log;
