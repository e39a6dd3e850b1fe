# Conflicts that wait for destroyed changes

A loser is hidden while a base with a higher version is missing. If two disks are lost after a successor has overtaken
its base, that base never arrives, and the loser stayed hidden for good. An eviction or an orphan whose frontier names
destroyed changes was reported only after a day. Both were found by reading.

| Option | Why not, or the cost |
|---|---|
| A timeout | Two minutes gives false conflicts behind a long cut, and a day breaks the convergence promise |
| The end of the base's incarnation | Every database restart ends one, and a relay can still hold the base |
| Status reports | They are not ordered after the moment at which the base was found missing, and omit unsealed commits |
| A replicated record that the base is lost | A new table and a new rule in the merge, for what each office can derive |
| The probe of `rowship wait` (chosen) | No new message. It needs an answer from every active office, so one dead office delays the report until it is retired |

The office first notes its missing bases and frontiers. Each names changes that were already committed. Every office
then seals and returns its logged knowledge, so the union holds each of those changes that survives. Sealing makes a
separate test of the incarnation unnecessary. The office reports only after it has applied the whole union: testing
just for the base would report an ancestor whose direct successor is still in transit.

The probe is no snapshot, so it runs twice. A change that both miss needs a disk loss inside each probe, and then
costs only an entry that becomes `superseded`.

Ancestry across a destroyed change cannot be decided, and an extra entry is better than a hidden edit. The exception is
a seeded row, which precedes every edit. The missing base stays stored, so a late arrival still merges correctly.

`DestroyedBaseIT` lets a hub's edit overtake its depot's backlog, and then restores both from backups. Its eviction case
sets the entry's frontier by SQL; no test destroys one of two interleaved backlogs.
