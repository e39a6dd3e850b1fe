# State that 0.1.0 and 0.2.0 did not record (L10, W140, C15, C6)

Refusing those releases as peers leaves what they have stored.

**W140, no checksums.** The upgrade computes them for segments and chunks. It also runs for format 3, whose upgrade had left them null; that
is one scan of each table. A segment that no longer decodes gets a wrong checksum, so the log repair clears it. Damage from before the upgrade
that still decodes is undetectable: no second copy of the bytes exists at that office.

**L10, no columns for late values.** The earlier conclusion, that such changes cannot be decoded, was wrong. A row image states each value's
wire type, and a migration's step names the dropped columns and the indexes that survive. `UnrecordedColumns` derives the record from those.
Text travels as `bytea`, so a column counts as text if each of its values in the batch is valid UTF-8. A removed table's column names are stored
nowhere. Reading them from the remaining plain table was rejected, since a later rename would put values under wrong names; they are numbered.
Writing the records during the upgrade was rejected too: without a change, the dropped columns' types are unknown.

**C15, no owner in a dump.** Repairing the owner at the first start was considered again and rejected. A database that belonged to the tables'
owner, and one that a superuser keeps from that role, restore to the same state, so a repair would grant privileges by guess. The migration
fails before it changes anything, and its error names the remedy.

**C6, a migration that exists nowhere.** A change names its schema version by a hash that includes the migration's random ID, and its values
by index. Without the migration, an added, a dropped and a renamed column cannot be told apart, and issuing the same script again gives another
hash. Applying by guess could store values in wrong columns, so the office keeps the changes and reports the block. Since 0.3.0 each migration
travels in the channel before the changes that need it, so the state can no longer arise.
