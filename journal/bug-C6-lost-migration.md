# C6: a migration did not arrive while an office was invited or ran 0.1.0

**Found by** the testers of known bugs and of the network: the head office's channel stayed blocked after the loss of its disk, or
over a link with a round trip of 3.2 s.

**Cause.** The migration's copy in the channel was omitted while any office was not known to have format 2. Offers had a fixed
timeout of 3 s, and after a failure only probes were sent.

**Fix.** The copy is always stored. The timeout doubles after each failure, up to a minute, until the link is disconnected.

**Test.** `MigrationLossIT`.

**Cost.** At an office of 0.1.0, roles that can read `rowship.schema_version` see the copy in `discarded_value`.

**Open.** A migration that 0.2.0 has already lost without a copy exists nowhere, so its segments cannot be decoded. The case
`migration_lost_before_upgrade` shows it.
