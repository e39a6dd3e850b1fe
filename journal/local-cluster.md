# The local cluster

Tests need real servers and agents that can be killed, paused, cut off and restored from old copies, started by
root or by an ordinary user. Only the chosen options were built; the others were rejected by argument.

## Links: a SOCKS5 proxy, not netem or a port forwarder

Network namespaces with netem need root. A forwarder from a fixed port to the parent breaks when an office moves.
So each office dials through a SOCKS5 port of its own, and the link's conditions follow the office.

A cut cannot discard bytes, since that would corrupt a TCP stream that survives it. The proxy holds them, stops
reading when it has buffered the bandwidth-delay product plus 128 KiB, and hides a close until the heal. It does
not model packet loss, slow start or retransmission back-off: after a heal the data flows at once, which flatters
the catch-up of a short cut.

## Root and private directories

PostgreSQL refuses to run as root, and its user cannot enter a mode-700 temporary directory. Widening the ancestors'
permissions would expose other files. Root opens the data directory instead, and the server gets
`-D /proc/self/fd/9`. That was tried first with `initdb`, a reload and `CREATE DATABASE`, and the tests use it.

## Processes

Each backend has its own process group, so a signal to the postmaster's group misses them. Kill and pause stop the
postmaster, list its children, and then signal all. A process is identified by ID, start time and boot ID in a file
outside the office's directory, because a restored copy brings a stale `postmaster.pid`.

## What went wrong

- Single-user mode defaults to a database named after the operating system's user. That worked as `postgres`, so
  every test as root passed, and the first run as `nobody` failed.
- The schema runs before replication is enabled, so `DEFAULT rowship.next_key()` could not be used in it. The key
  generator is now installed first (`rowship prepare`), and a failed installation keeps it, since
  `DROP SCHEMA ... CASCADE` would have silently dropped those defaults.
- An agent that fails and restarts its session forever is still alive, so `cluster up` waited for it without a
  word. It now prints the end of the waiting office's log every 30 s.

## The benchmark's checks

It does not trust the engine's own `wait` or `verify`. Marker rows time the catch-up. Each edit increments a
`revision` column, so the sum shows an edit that was lost at every office, which a comparison of copies cannot.
