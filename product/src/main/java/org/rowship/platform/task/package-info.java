/** Threads, periodic jobs and their failure handling. */
package org.rowship.platform.task;
