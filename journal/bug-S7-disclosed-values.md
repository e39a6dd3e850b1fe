# S7: the status views and a token error disclosed values and keys

- **Found by** the tester of access control. The password in the arguments of `pg_dump` was fixed with S1.
- **How it showed.** A role without privileges read `Key (email)=(...) is duplicated` after a failed migration, and the key of
  a differing row, in `rowship.status_problem`. `RS001` from a cascade named a key of a table that the role could not read.
- **Cause.** The status removed only what followed ` Detail: `. The token error always had the key.
- **Fix.** `StatusRedactor` also removes a migration's detail, an error's hint and context, and the differing keys. It works
  on the text, not on a separate field, because offices of earlier releases send their problems as text. `rowship status`
  still shows everything. `RS001` omits the key unless the role can read the key columns, and under row security if a cascade
  can reach the table.
- **Tests.** `StatusRedactorTest`, `RoleIsolationIT.tokenErrorOmitsAKeyThatTheRoleCannotRead`.
- **Cost.** A role with only `INSERT` no longer sees its own key in `RS001`.
