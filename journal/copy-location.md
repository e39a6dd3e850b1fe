# Halting a copy by its location, and a former primary

## Problem

A staging copy has its office's key. While the office was offline, the parent took the copy for a restore, and the copy's deletes removed
all 100 rows of the test everywhere (D1). `rollback-detection.md` had accepted that, because restores need no notice. An agent also returned
to an old primary to which its URL led, and `wait` passed there (W273).

## What tells a copy from a restore

The parent cannot know, so the agent decides before it connects. The database stores where the agent last ran, and a copy inherits that.

| Signal | Why it is not enough alone |
|---|---|
| The host name or the path has changed (the first prototype) | A container has a new host name at each start, and a moved directory is no copy |
| The database's files are new (`PG_VERSION`'s change time, OIDs) | Each restore in place has that |
| The directory's inodes are new | So they are after a restore of the whole disk, and in a container that copies its configuration at each start |
| The key file's change time is new | Kubernetes' `fsGroup` and many entry points run `chown` at each start. A copy therefore needs both a new inode and a new time |

`AgentLocation` combines them: a second copy needs another agent **and** another database. A block copy of a machine changes only the host name.
That name counts by itself in the initial UTS namespace, whose inode is a constant of the kernel, and so not in a container. `AgentLocationTest` has
the 21 scenarios. One run outside the suite gave a real agent a new UTS namespace and host name at each of four starts. It resumed three times on the original
volumes, and halted on their copy.

The halt is the existing one of a clone, so `office recover` ends it. It also works before the agent's first start.

## A former primary

| Option | Verdict |
|---|---|
| Halt on a lower timeline than the directory has seen | It also halts each restore of a backup from before a promotion or a point-in-time recovery |
| Halt on a database that the agent has left for a higher timeline | Chosen. A backup has other files, and a rewound server another timeline. A `chown` of the old data directory defeats it |
| Make the old primary read-only | The agent's role cannot alter the database, and a check in the stamp trigger would cost each write. Each halt suspends the tokens instead, which costs nothing |

`wait` now needs a new connection that finds the agent's own backend. Before, a refused connection counted as a pass. The first version therefore did
not pass while `max_connections` was used up, which `OrdinaryServerIT` caught. That refusal now counts as a pass if the agent's own server is at a limit too.

## The password of an old backup (C274)

`bug-C274-password-before-rebuild.md` shows that the agent cannot repair this alone. Its error now names `office recover`, which sets the stored password
with a superuser's URL. That needs no invitation and no other office.

## What no design can remove

Take a block copy of the whole machine that keeps its name, and start it while the office is offline. Its disk, its environment and its messages equal those
of the office after a power failure, which must resume without an operator. So the copy resumes too. It halts once both meet. The location of
release 0.3.0 is one hash that includes the database's OIDs, so it cannot tell a copy from a dump that is restored in place. Backups from before the upgrade
are therefore not checked.

## Cost

Five short queries and a few `stat` calls for each database session. A move to another host, and the renaming of a machine, cost one command.
