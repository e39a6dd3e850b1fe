# Anti-entropy, and histories that cannot be proved

## Problem

A snapshot transfer of release 0.1.0 could claim a commit that it did not contain, and a memory rollback beyond the retained
segments reused change IDs. In both cases an office claims a change that it lacks, so nothing ever ships it. Only a manual
`verify` showed it, in one snapshot per office that lasted for the whole command.

## Comparing without a long snapshot

| Option | Verdict |
|---|---|
| A Merkle tree that writers maintain | Not built: a cost on every write, and it describes what was written, not what the disk holds |
| Ranges of the key's hash | Not built: each range is a full scan |
| Primary key ranges that hold all of a key's heads | Impossible by index. Tombstones and losers are ordered by the key's bytes, and rows by its type and collation |
| Ranges of each index, which only nominate keys | Chosen. A key that differs in a range is then looked up in full, and `verify`'s rule decides. Different orders at two offices cost time, not correctness |

It extends `verify`'s requests by optional fields, so one implementation serves both releases. A range is sized for a scan of
300 ms. A background snapshot releases its locks after each request, because a cut link would otherwise block migrations for a
request timeout. A table that is rewritten meanwhile looks empty, so each request compares the snapshot's `relfilenode` with the current one.

A pause in proportion to each step would charge a hub once for each of its seven links. So each office has one token bucket, and
the caller waits for the longer of the two delays. The first version also charged the work that `wait` expedites, which stalled the
next comparisons for 30 s in a test with 25,000 rows.

Measured with 3 million six-column rows, a head office with two children, PostgreSQL 15, and a load average of about 30 on 32 cores.
The figures are the head office's agent and server together, from `/proc`:

| State | CPU, % of a core | Longest snapshot |
|---|---|---|
| Off, 40 s before and after | 5.6 and 3.3 | |
| Comparing both links, first 90 s (with the bucket's burst) and second 90 s | 9.7 and 6.2 | 0.91 s |
| Expedited, one link: 17.7, 15.4 and 15.1 s | 91 to 105 | 1.01 s |
| `verify`: 6.6, 6.0 and 6.8 s | 162 to 175 | 5.5 s |

The baseline drifted, so the cost is 3 to 4 points, not a sharper figure. By extrapolation, a link with 12 million rows takes about 35 minutes.

## What a repair may assume

Stored heads have no base. Keeping every head of both offices would turn each lost update into a false conflict everywhere. So a
head is replaced if only the other office has one with a higher version, and is logged as `repair` in case that guess is wrong.
A loser that only one office has is delivered, although it can be the ancestor of a lost update: a false conflict can be
resolved, and a dropped one cannot.

## Why the witnesses stay

The plan was to replace them by the comparison. That loses edits: the link opens before any comparison ends, the neighbor's
snapshot claims the reused ID, and the merge drops the edit as an ancestor. Nor can content tell an overwritten change from one
that never arrived, and every broken link leaves such changes. A witness settles the ordinary case for nothing.

Instead, the check no longer ends in a warning:

1. Without the segment, the neighbor takes the witness from its rows: the last shared ID that is still a head. If the first history
   left any head under a reused ID, this is one, and the office halts before it ships.
2. Changes after the last matching witness are unproven. The office copies their rows aside before the link opens, and adoption
   publishes those that were replaced. The last edits of an old backup can become conflicts that way; `rollback-detection.md` shows that
   nothing short of a hash for each transaction tells them from a rollback.

`SuspectPeers` is gone. It halted, hop by hop, each office that had a hub's second history. Those IDs are now unproven in the same
way, and the offices keep running.

## Schemas

The DDL guard's description has no expressions, because a dump changes them. With `pretty` output, the only change that a dump made
on PostgreSQL 15 and 18 was to move a `::text` cast from an array to its elements, so the description drops that cast. Comparing the
locale always would fail networks in which it cannot affect a row, so it is compared only if an expression uses the default collation.

## A snapshot dropped a repaired row (W332)

**Cause.** A repair delivers a head under an ID that this office had claimed and lacked. Its other neighbors can claim and lack it too. If one of them sent a snapshot with a later
version of the row before their comparison, the merge took the head for an ancestor. The request's `hidden` IDs protected only the snapshots that this office sent.

**Fix.** The merge in place does not count the repaired IDs as known to a sender whose comparison is pending. An exchange is refused while there are any, and checks again in
its commit, because a repair can happen during its load. Changing the exchange itself was rejected: it selects the replaced rows long before that commit.

**Rejected: use all `hidden` IDs.** After a restore they include the whole range in which gaps were closed, so each of its replaced rows would become a false conflict. Hence `is_repair`.

**Cost.** If that neighbor did have the change, and has replaced it before the comparison, the head becomes a false conflict. The two cases look the same, as they do to a repair.

**Tests.** `RepairedRowIT`. The simulation's merge has the same rule, but 1,000 runs with several restores had the same 16 failures with and without it, so it has no planted fault.
