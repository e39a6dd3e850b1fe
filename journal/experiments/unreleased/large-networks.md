# Run a large network

This page is for a network with too many offices to handle one by one. It builds on the [tutorial](../../../docs/production.md).

## Carry a first copy as a file

If an office's link would need days for its *first copy* of the rows, carry that copy on a disk. This works for a new or a rebuilt office, with or
without a [subscription](subsets.md). The office still needs its link to join, and for the later changes.

1. [Invite the office](../../../docs/runbooks.md#add-or-rebuild-an-office). For a rebuild, first stop the earlier server.
2. At its **parent**, run `rowship office export-copy depot-9 --output depot-9.copy`. Applications keep writing meanwhile.
3. Carry the file to the office, and run `rowship join` there, without `--wait`.
4. Run `rowship office import-copy depot-9.copy`. It ends a transfer that the agent has started over the link.
5. Start the agent, unless it runs. It writes the rows, and fetches the later changes. `rowship status` shows its progress.

**The file is not encrypted.** It holds all rows that the office will hold, their conflicts and deleted keys, and the list of offices. It has no
passwords or private keys. Only its owner can read it, but FAT and exFAT ignore that, so carry it on an encrypted disk and delete it afterwards.

The parent signs the file, and `import-copy` checks all of it before it loads anything. You can repeat an interrupted import.

| If | Then |
|---|---|
| The file is truncated, damaged, or for another network, office or subscription | `import-copy` refuses it |
| The parent's log has expired since the export | The office takes the file, and then a snapshot of only the rows that have changed |
| A migration or a [partition expiry](partition-expiry.md) has run since the export, or the earlier server has shipped more edits | The file is outdated |
| The export is over 30 days old, was repeated or discarded, or the parent was replaced or restored to before it | The file is outdated |
| The office has [rows to adopt](../../../docs/runbooks.md#adopt-existing-rows) | `import-copy` refuses, because they must be compared with a current copy |

`import-copy` refuses an outdated file if the agent runs and reaches its parent. Otherwise it loads the file, which the agent then ignores: all rows
come over the link, unless you import a new export.

The parent keeps each export in its database, with the size of the file, until the office has its rows. `rowship office export-copy depot-9 --discard`
deletes it earlier. The office needs that space too while it writes the rows.

## Read the status

With more than 50 offices, `rowship status` prints similar problems once, and folds sibling offices in the same state into one row. Subtrees
with a problem come first.

```
warning: depot-161: the link to hub-5 is down, last contact 33 s ago; ...
  similar at 29 more: depot-162, depot-163, depot-164, depot-165, depot-166, depot-167, depot-168, depot-169, ...

OFFICE                     LINK          CONTACT    FROM PARENT           TO PARENT  TO APPLY  LAG      BOTTLENECK
head                       -             -          -                     -          0         0.0 s    -
  hub-5                    connected     0.0 s ago  0                     0          0         0.1 s    -
    depot-161 and 29 more  disconnected  39 s ago   5,445,000 (108.9 MB)  unknown    unknown   >= 39 s  link_down
    depot-191 and 9 more   connected     0.0 s ago  100 (2.0 kB)          0          0         0.1 s    -
  hub-1                    connected     0.0 s ago  0                     0          0         0.1 s    -
    depot-1 and 39 more    connected     0.0 s ago  400 (8.0 kB)          0          0         0.1 s    -
```

The offices of one row have the same problems, link state, bottleneck, route and release. The row shows their total backlog and their highest
times. `--all` lists each office and problem. `--json`, the SQL views and the metrics are never folded.

The [console](../../../docs/console.md) folds its overview too. Click a fold to expand it, search for an office, or tick **Show all**.

## Design

A [first copy in a file](#carry-a-first-copy-as-a-file) is the chunks of a snapshot that the parent has stored. The child loads them
into its log, so the transfer resumes after its last chunk, with the usual handshake and header.
