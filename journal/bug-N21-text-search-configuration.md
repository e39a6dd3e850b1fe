# N21: a changed text search configuration made a generated column differ

**Found by** the tester of clients, as a gap in the fix of Q2. A depot stored `'running' 'shoes'`, and the other offices `'run' 'shoe'`.

**Cause.** `list_called_functions` followed only functions and operators.

**Fix.** It also follows text search configurations and dictionaries, by their dependencies and by a quoted name in a string body. A configuration's digest has its
parser and its mappings with each dictionary's options, so repeating a mapping or renaming a dictionary is accepted.

**Test.** Three scripts in `ScriptEffectsIT.refusesScript`, and two accepted ones in `acceptsChangesThatKeepAllValues`.

**Open.** The DDL guard does not refuse such a statement outside a migration. A configuration that a row's own value names is not followed.
