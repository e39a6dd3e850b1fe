/** Checks one office's server, schema, files and links, and states the fix for each finding. */
package org.rowship.operations.doctor;
