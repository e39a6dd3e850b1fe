# C50: the head office accepted a script that no other office could parse

**Found by** the tester of clients: after a migration with the comment `/* Replaces legacy/*.sql */`, each other office failed for good.

**Cause.** Since the fix of L18, the head office runs a script statement by statement, and it skipped the parts without code, such as
an unterminated comment or U+3000. Other offices parse the whole text at once. So `SET standard_conforming_strings = off` also changed
later literals at the head office only.

**Fix.** Each part runs, and `run_script` parses it with the setting that the script began with. Replaying by statements everywhere was
rejected, because an office with 0.2.0 would still differ.

**Tests.** `MigrationReplayIT.refusesScript` and `parsesEachLiteralEquallyAtEachOffice`. There is no cost.

The same tester's leads had the same cause or were near it. The head office refused a comment that starts with `/*/`, and `SELECT INTO`
before the last statement, which 0.2.0 accepted. And a script with `PREPARE` failed for good where it ran twice in one transaction,
because a rollback keeps prepared statements; each attempt now deallocates them. `ScriptTextTest` and `MigrationReplayIT` have these.
