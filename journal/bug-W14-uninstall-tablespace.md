# W14: `uninstall` in a copy revoked the live agent's tablespace privilege

**Found by** the tester of leads.

**Symptom.** After `uninstall` in a staging copy on the same server, the live agent lacked `CREATE` on its tables' tablespace.

**Cause.** `DROP OWNED` also revokes privileges on shared objects. The script granted those on databases and parameters again, but not
those on tablespaces, which are the only other kind.

**Fix.** It grants them again too.

**Test.** `UninstallIT.turnsACopyOnTheSameServerIntoAPlainDatabase`.

**Cost.** None.
