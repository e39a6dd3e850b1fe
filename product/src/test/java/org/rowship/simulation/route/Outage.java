package org.rowship.simulation.route;

/** What fails in one run. The victim is a hub or the head office, unless the name says which. */
enum Outage {
  HUB_KILLED,
  HEAD_KILLED,
  HEAD_AND_HUB_KILLED,
  DATABASE_PAUSED,
  /** The link from a hub or a depot to its parent, in one direction or both. */
  LINK_CUT,
  /** The victim cannot send, or cannot receive. */
  ISOLATED_ONE_WAY,
  /** A hub reaches only the depots. */
  HUB_CUT_FROM_BACKBONE,
  /** The victim is killed, and needs 50 s to catch up after its return. */
  OLD_DISK,
  /** A hub is killed six times, each time just after its depots would have returned. */
  FLAPPING_HUB,
  /** A link to a parent is cut and healed every few seconds. */
  FLAPPING_LINK,
  /** A hub's agent restarts within a second, which must cause no switch. */
  BRIEF_RESTART
}
