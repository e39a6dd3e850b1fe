# A restored hub trusted a restored `links.json`

**Found by** the tester of the operator's tools, as a regression of [the fix of E5](bug-E5-offline-office-suspends-tokens.md). After a base backup and `cp -a` of the agent's directory, a hub resumed its tokens
while a depot had its last edit, which became a loser.

**Cause.** The directory counted as restored only if its key had another inode. A copy onto existing files keeps that, and `rsync` skips the key.

**Fix.** The record has the time of its writing, and counts only if the file's last status change is within 1 s of that. The agent repeats a write that took longer. The file's own inode would not do, because a file system reuses it.

**Test.** `RebootedTokensIT.restoredDatabaseWaitsForTheDepotIfTheLinkRecordIsRestoredInPlace`.

**Cost.** After `chown` of the directory, or on a file server with another clock, a restored hub waits for its offline depots, as in 0.4.0.

**What remains.** A directory on a rolled-back volume, beside a database from a base backup or a dump, has no sign. That is part of H18.
