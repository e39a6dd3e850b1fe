# C274: a base backup from before a rebuild refuses the agent's password (open)

**Found by** a tester, by reading. The agent logs "password authentication failed" and retries. Nothing is lost.

**Cause.** A rebuild writes a new random password to `office.yaml`, and the backup has the old one. The agent has no other login
with which it could set it.

The runbook now has the remedy, `join --keep-database`, which the case `backup_before_rebuild` runs. The suspicion that this drops settings from
`office.yaml` did not repeat: `admin_listen` and `bandwidth_mbit_s` stayed.

**Why it stays open.** The restored server accepts only a password that was lost with the old directory, and the agent by design has no
superuser's login. The only fix is a rebuild that chooses the same password again, so it must come from outside the lost disk:

- Derived from the certificate authority's key or stored in the network, it would give another office this office's `REPLICATION` login.
- It would stay valid after a rebuild, also for whoever has the old disk.
- It would not match any backup that exists, since those have random passwords.

A refused login that loses nothing and has a remedy is the smaller fault. This is reasoning; no such change was built.
