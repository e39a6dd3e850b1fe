package org.rowship.core.token;

/** A rule that a simulation removes, to show that its checks notice. */
enum Defect {
  NONE,
  NO_SUSPENSION,
  RESUMES_AFTER_ONE_NEIGHBOR,
  TRUSTS_EVERY_GRANT,
  ANY_OFFICE_CREATES_A_TOKEN,
  RELEASE_IGNORES_THE_LAST_WRITE,
  TRANSFER_OVERTAKES_ITS_BASE,
  AGENT_TRUSTS_EVERY_DISK,
  HOLDS_ARE_FORGOTTEN,
  RECALLS_ARE_LOST
}
