# Refusing the key of a replaced server

## Problem

A rebuild certified a new key and revoked none. The old server started while its replacement was disconnected, resumed its tokens, and both committed an update
of one protected row (D2).

## Options

| Option | Verdict |
|---|---|
| The head office replicates the current key's hash as it redeems an invitation | `join --ca` has no head office. A `join` that fails later would revoke the running office. A new replicated table must also wait until all offices are upgraded |
| Each office replicates its own key, and the last one wins | A server that was replaced before the upgrade would displace its replacement |
| Order keys by their certificate's date | A renewal changes it, and one enrolment under a clock that is ahead would lock the office out for good |
| A generation in the certificate, spread between neighbors | Chosen |

The generation is the time of the enrolment, or the known generation plus one if that is more. A renewal keeps it, and a certificate of format 3 takes its date.
A key is replaced if another key of its office has a higher generation. The newest key of each office is a maximum, so neighbors can exchange the whole list in any order.
It travels in a frame of the link, only to peers that negotiate format 4, and is stored in the directory, where it outlasts a restore of the database.

The refusal names the newer key. The old server stores it and halts, which suspends its tokens even if its database never restarted. A later `join --ca` in that directory
exceeds the stored generation, which is the way out if a clock was wrong.

## What it costs

A whole disk from before a rebuild is the same thing as a replaced server, so it needs `join --keep-database`. The local cluster does that itself for its own rebuilds,
because an office there has one directory. Each connection carries about 130 bytes of JSON for each office, in each direction, and again after each enrolment or retirement.

## What remains

A replaced server that never connects and whose database never restarts keeps writing. `holder-recall.md` has the argument.
