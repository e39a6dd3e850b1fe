# Resolutions, hot rows and rejected rows

## What a resolution replaces

Keeping a loser overwrote a later edit, or deleted colliding rows and their cascades, without a record. After opposite
resolutions at two offices, the later `rowship.resolution` row won although only the other had written the table.

| Option | Outcome |
|---|---|
| Refuse once the winner has changed | An offline office cannot know. Kept as an optional argument |
| Make `'winner'` a forced edit, so that record and row rank alike | Needs the token, fires triggers, and can beat a real edit |
| More columns in `rowship.resolution` | Changes its schema version, which an office of format 1 rejects |
| `rowship.replaced_row`, keyed by the resolver's origin | Chosen. Concurrent resolutions never conflict there. Each has the rank of the row that it left, and the view shows the highest |

None of the rejected options was built. Opposite resolutions of a unique collision could delete both rows, so keeping the
loser edits it twice and outranks the other office's delete. Privileges are checked by views `WITH CHECK OPTION`, because
row security made a backup role's dump fail.

## The cost of a row's history

Apply loaded every loser of a row with its values. A successor outranks its base, so replay never promotes a loser: it needs only
the bases that the new changes name, and the unreported losers when a missing base arrives. With 100,000 losers on one row, that
reads under 100 index and heap entries (`ResolutionIT`). A snapshot merge reads all stamps, and values only for a promoted loser.

## Setting a row aside

A list of skipped change IDs would need a rule in apply, snapshots and `verify`, and format 1 could not follow it. Instead the
rejecting office saves a concurrent change with the same version and an edit time 1 or 2 µs later. The ordinary conflict rule
does the rest, and the origin's next edit wins again.

That needs logging a loser to succeed where writing it fails. It cast each value to its column's type, so a domain check failed
again; it now converts wire values and falls back to their text. Only extension types were expected to have casts to `json`, but the
first test, with an enum, failed too.
