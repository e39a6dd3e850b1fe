# Q7: a migration's rows were multiplied by `table add`, or missing after a join

**Found by** the tester of public reports. With UUID keys, each seed row existed once for each office, and `verify` passed.

**Cause.** Each office runs a migration's `INSERT` into a local table, and `table add` publishes each office's rows. A joining office gets only the schema.

**Fix.** Each office records the local tables into which a script has inserted, and whether a key was generated: it is a UUID or has a volatile default, and the
script does not spell it out. `table add` refuses such a table until a migration has deleted from it.

**Rejected.** Publishing only the head office's seed rows. An office's own rows can reference its keys, and would become orphans.

**Test.** `ScriptEffectsIT.refusesToAddATableWhoseSeedRowsHaveOtherKeysAtEachOffice` and `addsATableWhoseSeedRowsHaveConstantKeys`.

**Not fixed.** `join` only names the tables. Copying was designed but not tried: the rows' `xmin` tells a migration's rows from the head office's own, but `join`
runs as a superuser, and an insert would run the owner's checks and triggers with that role. The record also lacks the migrations from before this release or
before an office joined, and a key that the statement computes for a column of another type without a default.
