# The upgrade to format 5

The work after release 0.4.0 was written while format 4 was unreleased, and tested only against 0.3.0. A design review had measured that an
office of 0.4.0 would get no upgrade from it. Raising the number was not enough.

## What was incompatible

The developer found these by reading the difference between the two builds. A tester reproduced the first two on real offices.

| Fault | Effect | Fix |
|---|---|---|
| The block trailer had gained a count and the column masks, under the same magic number | A log or backup of 0.4.0 with a key change was unreadable, and 0.4.0 would take masks for kinds | The masks follow the unchanged kinds in a nested skippable frame |
| The hello had a third version vector, the marker digests | 0.4.0 closed each link | The TLS handshake offers `rowship/5` and `rowship/4`, and the hello has the digests only after the first |
| Thin-link encodings, markers, column names of late edits, and the unreleased features compared with format 4 | 0.4.0 would get unknown messages | They compare with 5 |
| Three released scripts in `tables` were edited, and two were added to `upgrade/format4` | An upgraded office would lack two indexes and two functions | New scripts |
| A new installation of format 4 has no record of the upgrade scripts of formats 3 and 4 | Their repairs would run on current data | The upgrade records all scripts up to the stored format |
| A lost call was repeated only after an inquiry, which 0.4.0 refuses | The call would wait for its timeout | A request of up to 4 KiB is repeated after each refusal. A larger one still waits |

## Where the masks go

Offices relay stored blocks unchanged, so a check of the link's peer cannot keep masks from 0.4.0. Three options were considered, and none was timed:

- **Strip them for an old peer.** A chunked payload resumes by its chunk count and has checksums, so it cannot be re-encoded for one link.
- **Write none while an office is outdated.** The log would still have them when an office returns from a disk image with the old release.
- **Put them where 0.4.0 ignores them.** Its trailer must end the block, but the trailer's own content goes to zstd, which skips a skippable frame.
  That content cannot be empty, so a block without kinds gets a placeholder. It marks a change as an edit that 0.4.0 takes for one anyway.

The third needs no state. By count, it adds about 20 nearly constant bytes to each stored block with masks. Thin links do not send them.

## Tests

`Format4UpgradeIT` and `PromotedUpgradeIT` upgrade real offices of 0.4.0, and the first restores their dump and base backup.
`FormatFingerprintTest` fails on the next such change. Run against both builds, it lists the block, the hello and the edited scripts.

Both integration tests failed at first by their own faults: an `INSERT` without a column list after a migration, and a check of a stopped office.
