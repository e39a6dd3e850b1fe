# A user's cast or a text form changed a value at other offices

**Found by** the tester of clients.

**How it showed.** With `CREATE CAST (text AS address) WITH FUNCTION`, other offices stored what that function made of the row's
text form. An `xml` value in an array lost its declaration.

**Cause.** Apply, merging, the conflict log and a migration's table copy read a text form with `value::type`, which prefers a
user's cast to the input function. An array's output function calls `xml_out`, which rewrites the declaration.

**Fix.** Where such a cast exists, `jsonb_populate_record` calls the input function. An `xml[]` is printed as `text[]`, which
older releases read as before.

**Argued and not built.** SQL has no cast from `cstring`, and a detour through `varchar` or `bpchar` meets the casts of `citext`.

**Open.** An extension's type whose text form rounds, such as `tdigest`, and `xml` inside a composite type still differ. Exact
values need binary formats on the wire, on which all offices must agree. Refusing each value that does not survive its text form
would make existing tables of such types unwritable after the upgrade.

**Test.** `CaptureSessionIT.valuesBypassUsersCastsInApplyResolutionsAndMigrations`.

**Cost.** One catalog query for each column of a user's type when an apply statement is planned; not measured.
