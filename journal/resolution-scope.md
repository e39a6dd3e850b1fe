# What belongs to a resolution (L12, W320, S8)

**Problem.** A resolution runs with its caller's privileges, as a series of statements between two changes of a setting. Deferred triggers ran after
the setting had been reset, so their replaced rows were in no log (L12). A role could take a merge's steps by hand and keep `is_merging()` true (S8).
A key without a row cannot be locked, so a kept delete removed a row that was inserted during the call (W320).

## Deferred triggers

Deferred triggers fire in the order of their events. So each change of the setting also queues a deferred marker that repeats it at the commit.
One pair of markers is not enough, because a deferred trigger's writes queue further triggers behind the end marker. Each marker therefore queues a successor,
until a pair encloses no write, which the command IDs of the two rows show.

| Rejected | Why |
|---|---|
| `SET CONSTRAINTS ALL IMMEDIATE` in the resolution | It changes the rest of the caller's transaction, and fails one that relies on a deferred foreign key |
| Leaving the setting on until the commit | A batch of 1,000 resolutions would log everything under the last conflict |
| A fixed number of marker pairs | A recursive trigger exceeds any number |

A bulk of automatic merges logged no trigger's rows at all. A table with an update trigger that lacks `is_merging()` now merges row by row.

**Remainder.** `SET CONSTRAINTS name IMMEDIATE` after the call fires that trigger without the markers. PostgreSQL has no way to order another trigger with it.

## `is_merging()`

[The earlier attempt](bug-S8-any-role-blocks-the-agent.md) concluded that PostgreSQL cannot mark an invoker's function in a way that the invoker cannot. Two objects can,
because the caller's `EXECUTE` privilege on their functions is not checked: a trigger and an aggregate.

| Option | Verdict |
|---|---|
| `is_merging(NEW)`, true only for the merged key | Every existing `WHEN` clause would have to change, and the old form would have to be refused |
| Three `INSTEAD OF` triggers, of which the middle one updates as the caller | The update would run at trigger depth 1, so triggers with `WHEN (pg_trigger_depth() = 0)` would silently stop firing for merges |
| A rule with three actions | By reading, each action evaluates the caller's expressions again |
| An aggregate | Chosen. Its transition function runs as the agent's role, builds the statement and draws a secret. Its final function runs as the caller, and presents the secret |

The transition function cannot start the merge itself, because the caller's expression for a second input row would run before the final function.
The statement qualifies each operator and type, or an overload on the caller's search path would run inside the merge.

A role that may merge can still write any values to the conflict's row without the guarded triggers. That is what a merge is.

**Tests.** `ResolutionIT.logsTheRowsThatDeferredTriggersDeleteForTheirOwnConflicts`, `keepingALosingDeleteFailsForARowThatIsInsertedDuringTheCall` and
`MergeIT.mergingRoleSkipsGuardedTriggersOnlyForTheMergedRow`.

**Cost.** Each kept loser or merge statement writes and deletes at least four unlogged marker rows, and a merge statement one more row.
