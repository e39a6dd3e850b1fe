# Sequence modes replace guessing (W312, W17, W262, W104, D4, F6)

**Problem.** Set-up guessed which sequences feed keys, from names and from a data-flow search of trigger text. Each round of fixes moved the
wrong guesses (W18, W103, W260, W262). A serial outside a unique index was ignored (D4). The default `next_key()` bypassed the sequence, so `currval` failed or was stale (W312).
The range's bounds refused Django's `loaddata` (W17). The fix script widened Django's own keys, and Django 5 then found no new user (F6).

**Decision.** A sequence has one of four modes. Its options show the mode, and one default, `draw_key(sequence)`, reads them. Set-up infers a mode only
from a dependency, Hibernate's exact names, or the table `django_migrations`. Otherwise it demands a comment, and the fix script writes `ranged`.
That is the one proposal that cannot lose a row: if it is wrong, an insert into an `int` fails. The head office sends its modes with `join` and `table add`, and each office
stores them by name. They travel in the map of table digests, because a relay of format 3 drops unknown fields.

| Option | Why not |
|---|---|
| A declaration for every sequence | Plain `bigserial` schemas would need a manual step |
| `default-only` for all serial keys | Programs call `nextval` on them, which earlier releases supported |
| The default stays `nextval` | Each insert before the agent's start would get `40001`, after every restart |
| Keep `next_key()`, and set `currval` with `setval` | It moves the sequence backward under a concurrent `nextval` |
| No bounds, and a trigger that refuses foreign values | See [W17](bug-W17-setval-outside-range.md). So `loaddata` on a schema without `django_migrations` needs the declaration |
| For F6, a patch of Django's models | Each project would need it, also for third-party applications with an `AutoField` |

A head office of format 3 sends no modes, so an upgraded office waits for a declaration instead of repeating the guess. In the other direction, `table add` refuses a mode that
an office of format 3 would ignore.

**The range moved.** Drawing the default from the old range would have given keys below the earlier `next_key()` values of an upgraded table, and a clock of only
10,000 a second. The range is now the top eighth of the office's keys, with a clock of 100,000 a second for 89 years. `next_key()` reaches it in 2087.
Unlike `next_key()`, two tables can now get equal keys, as in plain PostgreSQL.

**32-bit keys.** No clock fits into 31 bits beside 4,095 offices. A jump above the stored keys at each start repeats after two restores of one backup, and uses up the range.
A start position from the clock collides with certainty after a bulk import. So the position comes from the origin's random bits, and each key is looked up among the rows and tombstones.
n lost and m new keys overlap with a probability of (n + m) / 2^24, or / 2^18 from office ID 64.

**W104.** Set-up now records 0 for an unused sequence, so a missing record means an unknown history. Such a sequence continues in the office's range after `uninstall`.
The upgrade adds the zeros in a database that format 3 has installed.

**Cost.** A bulk insert with a `bigserial` key takes 16.7 µs a row instead of 12.9, of which about 2 restore `lastval()`. With 32-bit keys it takes 87. These are the backend's CPU times,
the best of three alternating runs on a loaded host. Finding the modes of 600 tables takes 0.3 s.

**What remains.** The catalog cannot show that an application draws replicated keys from a local table's sequence. After `setval(sequence, 1, false)`, a `default-only` sequence
answers one `nextval`.

**Tests.** `SequenceRangeIT`, `SequenceUpgradeIT` and `DjangoIT`.
