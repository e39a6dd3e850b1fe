# Launcher and JVM options

The archive and the heap settings were revised later, in `startup.md`.

## Start time

`rowship status` against a running agent, three alternating runs, JDK 17 on a shared 32-core machine under load:

| Variant | Seconds |
|---|---|
| `java -jar` | 1.44, 1.37, 1.39 |
| The launcher without its archive (C1 only, serial collector) | 1.19, 1.22, 1.23 |
| The launcher with its dynamic class-data archive | 0.86, 0.81, 0.83 |

The archive fits one JVM build, so it cannot be shipped. The launcher creates it on first use, under a lock.

- A static archive from a class list took 12 s to create instead of about 3 s. `--version` took 0.44 to 0.47 s with it,
  against 0.48 to 0.55 s. Not adopted.
- JDK 17's dynamic archive leaves out picocli's classes, and all of Rowship's if the path has a space. Both only cost time.

## Memory

The agent has a 48 MB young generation and the serial collector, whose old generation grows only with live data. So one
352 MB limit serves depots and hubs, and the launcher need not know the role.

Peak resident memory in a chain of three offices, for 500,000 inserts and then one transaction of 550,000 updates: 223 MB
at the depot that made them, 243 MB at the hub and 225 MB at the head office. A head office that was rebuilt with
those rows peaked at 195 MB, of which 76 MB were heap and 35 MB the archive.

The demo with 7 offices at 1,000 edits/s peaked at 204 MiB at a depot and 219 MiB at a hub or the head office.
