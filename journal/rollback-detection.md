# Detecting a rollback that keeps the origin, and clones

## Problem

The origin changes with each server start and each restored dump. A resumed memory snapshot changes neither, so the
office draws counters that its neighbors already have, and they skip its new edits as known. Two live copies of one
office have different origins, so no change is skipped, but they share keys and tokens and replace each other's link.

## Options

| Option | Verdict |
|---|---|
| Halt if the neighbor states counters that are not drawn yet | Kept, but it is not enough: an office that edits offline passes the neighbor's highest counter. `HaltIT` has both cases |
| Store what was released to each neighbor before sending it | Needs a durable write before each send, and misses changes that took another path after a move |
| A hash chain over each origin's segments | Relays concatenate segments, a restored office seals the same changes again, and a state transfer has no segments. There is no canonical chain |
| Witnesses: change ID and edit time from the neighbor's newest segments | Chosen. No cost per change |

One witness, the last change, was the first idea. A transaction that was open in the snapshot has the same counter and
edit time in both histories, and a counter can be a closed gap in one and a change in the other. So each of the last 8
segments gives one witness: its highest counter, or a closed gap.

The log has no index by counter. The neighbor's mark is rolled back with everything else, so whatever it covers is from
this history, and only the entries beyond it are read: normally under a second of traffic.

## Which clone halts

Nothing tells a production server from a test restore that was started by accident. Refusing the newer origin would
refuse every restart, so the older one halts. Recovery is cheap there, because its change IDs are valid.

## Recovery after a rollback

Relabelling the second history in place would need the first history's rows, which a state transfer omits because their
IDs look known. Taking a new copy and adopting the undelivered rows reuses two tested paths instead.

## Test

No memory snapshot is available to the tests. They pin `rowship.get_origin()` and restore a file copy, which gives the
agent the same state. The test's two clones run one after the other. Two that ran at once, from a base backup, were tried
once outside the suite: the older halted, and after `office recover` the edits of both were there. The check's first catch was
`BadInputIT`, whose mock depot stated an invented origin and thereby halted the real one.
