# L21: a user's cast or a text form changed a value at other offices

**Found by** the tester of clients.

**How it showed.** With `CREATE CAST (text AS address) WITH FUNCTION`, other offices stored what that function made of the row's
text form. An `xml` value in an array lost its declaration.

**Cause.** Apply, merging, the conflict log and a migration's table copy read a text form with `value::type`, which prefers a
user's cast to the input function. An array's output function calls `xml_out`, which rewrites the declaration.

**Fix.** Where such a cast exists, `jsonb_populate_record` calls the input function. An `xml[]` is printed as `text[]`, which
older releases read as before.

**Argued and not built.** SQL has no cast from `cstring`, and a detour through `varchar` or `bpchar` meets the casts of `citext`.

**Test.** `CaptureSessionIT.valuesBypassUsersCastsInApplyResolutionsAndMigrations`.

**Cost.** One catalog query for each column of a user's type when an apply statement is planned; not measured.

## Nested `xml`, and text forms that round

**Fix.** `format_nested_xml` prints a composite type, or an array of one, with each `xml` as it is stored. Older releases read that as
before. The stamp trigger also refuses nested XML that is not well-formed.

For `tsquery` and extensions' types, the stamp trigger replaces a value by what its text form reads as, and raises a notice. All copies
are then equal, but **the origin loses the digits too**, as it did at each restore of a dump and at each edit of the row at another office.
Set-up refuses existing values of that kind, and prints the `UPDATE` that rounds them.

| Not built | Why |
|---|---|
| Binary values on the wire | SQL cannot call a receive function, and resolutions and merges run in SQL. Older releases could not read them |
| Refusing each such write | Most `tdigest` values would be unwritable after the upgrade |

**Tests.** `TextFormIT`.

**Cost.** Not measured. Each write of such a column prints and parses it once more, except for seven common types that are known to be
exact. Nested `xml` costs catalog queries for each value. By reading, `verify` reports rows whose nested `xml` has a declaration while an
office runs 0.2.0.

## Values that no trigger saw

**Fix.** Each office, the head office included, replaces an added column's inexact default in its stored rows. `verify` and anti-entropy
add to a row's hash that it has an inexact value, so they name the rows that 0.2.0 left different. Other rows keep their hash.

**Not built.** Rounding those rows in the upgrade would destroy the only exact copy without asking.

**Tests.** `TextFormIT.migrationStoresWhatTheTextFormReadsAs` and `verifyFindsAValueThatOnlyPrintsLikeTheOthers`.

**Cost.** Not measured. Such a default updates all rows, and a comparison parses each value of such a column. By reading, a value that is
inexact at every office is reported while one of them runs 0.2.0.
