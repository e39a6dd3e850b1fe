package org.rowship.simulation.route;

/** A mistake in what an office gives to the production classes, and the outage that reveals it. */
enum PlantedFault {
  CLAIM_HEAD_AS_ROOT(Outage.HUB_CUT_FROM_BACKBONE),
  IGNORE_ONE_WAY_LOSS(Outage.LINK_CUT),
  IGNORE_DATABASE(Outage.DATABASE_PAUSED),
  STATE_NO_VECTOR(Outage.OLD_DISK),
  NO_FAILOVER_DELAY(Outage.BRIEF_RESTART),
  NO_FAILBACK_DELAY(Outage.FLAPPING_LINK),
  ALWAYS_TRANSFERRING(Outage.HUB_KILLED),
  REPORT_NO_DETOURS(Outage.HUB_KILLED),
  REPORT_DETOURS_BACK(Outage.HUB_KILLED);

  final Outage outage;

  PlantedFault(Outage outage) {
    this.outage = outage;
  }
}
