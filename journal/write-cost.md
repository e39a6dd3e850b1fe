# The cost of an application's write

## Instruction counts

Timings on a shared machine hid every small gain (`capture.md`), and the virtual machine has no hardware counters. So
the triggers were counted with callgrind in a single-user backend of PostgreSQL 18, which repeats to within 1%.
Thousands of instructions a row, for the table of `benchmarks/two_offices.py`:

| Table | Insert | Update | Delete | Bulk insert | Bulk update | Bulk delete |
|---|---|---|---|---|---|---|
| Plain | 89 | 103 | 70 | 22 | 42 | 6 |
| Replicated, before | 469 | 311 | 301 | 251 | 142 | 201 |
| Replicated, after | 416 | 289 | 254 | 215 | 137 | 138 |
