/** The rules for rows that collide in a unique or exclusion constraint. */
package org.rowship.core.constraint;
