# X5: `table add` printed an `ALTER TABLE` that fails under a view

**Found by** a tester who followed the printed remedy for a `serial` key.

**Cause.** The fix script drops and creates the dependent objects around the statement, but the message had only the statement.

**Fix.** The message names the views, rules, triggers, policies and functions to drop first, and `--fix-script`.

**Test.** `SetupIT.namesTheViewThatKeepsAnAddedKeyFromWidening`, which also runs that script as a migration. There is no cost.
