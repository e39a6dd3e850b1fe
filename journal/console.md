# Status and the console in an incident

## Problem

Tried in a browser against failing offices, the console stayed green without its agent, showed a backlog of 0 for a depot that
was writing offline, and resolved two conflicts on a double click. The first two had one cause, in the browser and in the
agent: the last known value had the same type as a current one.

## Unknown values

| Option | Result |
|---|---|
| Keep the last report, and add a flag | That was the old design. The SQL views, the metrics and the page each had to apply the flag, and the totals did not |
| Null at the source (chosen) | `ReportSet` alone decides which reports are current. NullAway makes each reader handle the null, and a metric has no sample |

## The cause of an outage

An agent without a database closes its links, so a neighbor saw an ordinary outage. The close message now carries the cause as
text, which format version 1 shows too. Keeping links open without a database would also cover an agent that starts after its
database has died. It was not built, because each user of a link assumes a working peer.

A paused database is found by a short query whose waiting time is in the report. The first guess was that reports always arrive.
With 100,000 rows in transit at 0.5 Mbit/s they stopped, because the link's thread waited for the next chunk. So a link that
stays open and delivers only heartbeats for 20 s counts as that cause too.

## Previews

| Option | Result |
|---|---|
| Compute the effect from the conflict | Repeats the rules for colliders and cascades, and misses triggers and errors. Not built |
| Resolve, read what was logged as replaced, roll back (chosen) | One implementation. It briefly locks the rows, and fires triggers |

Pinning the winner's change ID is not enough: a child row that is inserted after the preview leaves the winner unchanged, and the
cascade deletes it. So the resolution compares a digest of all replaced values in its own transaction.

The tests first clicked through the DOM. Mouse events at coordinates found two more faults: the second click of a double click
landed on the list behind the closing dialog, and a click on the token form was lost, apparently because a poll had moved it.

## Conflict list

Sorting and a total read all matching entries; the command line keeps its index order. With 200,000 open conflicts, on 32 cores
at a load of about 70, three requests each: newest first or by key 0.28 to 0.46 s, by office 0.65 to 0.68 s, a key search 1.0 to 1.5 s.

## Found on the way

A rejected row's error quoted the row in views that each role can read; the stored status now omits error details. A merger that
failed in each pass appeared only in the log; it is now a wait like any other.
