# C274: a base backup from before a rebuild refuses the agent's password (open)

**Found by** a tester, by reading. The agent logs "password authentication failed" and retries. Nothing is lost.

**Cause.** A rebuild writes a new random password to `office.yaml`, and the backup has the old one. The agent has no other login
with which it could set it.

The runbook now has the remedy, `join --keep-database`, which the case `backup_before_rebuild` runs. The suspicion that this drops settings from
`office.yaml` did not repeat: `admin_listen` and `bandwidth_mbit_s` stayed.
