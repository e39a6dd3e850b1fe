# C100: replication stopped once a superuser's functions had another owner

**Found by** the testers of operator tools and of fixes, after `join --keep-database` with a new role, and after the role that had run
`join` lost `SUPERUSER`. Both were regressions.

**Cause.** The agent called those functions whatever their owner was. The hand-written list of the ones that `rowship upgrade` and
`join` create again lacked one.

**Fix.** That list is derived from the scripts. A script counts as installed only while a superuser owns its functions, so the agent
works without it, and `doctor` asks for `rowship upgrade`. The two functions that triggers call return null instead.

**Test.** `RestoredDumpUpgradeIT.replicatesAfterTheUpgradingRoleHasLostItsPrivileges`, which now changes the owner of all of them.
