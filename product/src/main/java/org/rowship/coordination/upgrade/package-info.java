/**
 * Upgrades a database of format 1 in place, together with the scripts in {@code sql/upgrade}, and
 * tells the offices each other's releases.
 *
 * <p>The scripts of each directory in {@code sql} run in the order of their names:
 *
 * <ul>
 *   <li>{@code tables}: each file once in a database. A new table needs only a new file, and a
 *       changed one also needs an {@code ALTER} in {@code upgrade}.
 *   <li>{@code routines}: in each installation and upgrade, so they must be repeatable.
 *   <li>{@code superuser}: in each installation and {@code rowship upgrade}. The first line states
 *       what is missing without the script.
 *   <li>{@code upgrade/before} and {@code upgrade/after}: before and after the tables get their new
 *       triggers. The old triggers must work in between.
 * </ul>
 *
 * <p>The segment encoding and the link version are those of format 1. An agent states its format in
 * a field of its hello that format 1 ignores, and sends new link messages only to peers that have
 * stated it. Other support for format 1 is in the files with {@code Format1} or {@code format1} in
 * their names.
 */
package org.rowship.coordination.upgrade;
