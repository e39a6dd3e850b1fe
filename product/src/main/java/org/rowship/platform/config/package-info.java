/** The network file, an office's directory and settings, and JSON. */
package org.rowship.platform.config;
