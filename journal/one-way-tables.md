# One-way tables

**Problem.** Every office could write every table. A list of writers must refuse the others at once, hold at receivers too, and not lose an edit
that an offline office saved before it had the list.

## When does a list apply to a change?

| Option | Why not |
|---|---|
| The receiver's current list | It rejects the offline edits. `WriterRuleTest` plants it as `USES_NEWEST_LIST` |
| Compare the edit time with that of the migration | Clocks step, and a restored office learns of the list twice |
| Compare the change counter with that of the origin's row in `schema_version` | Counters are drawn in blocks, so they do not follow the commit order |
| **A new list starts a schema version** | Chosen. Each change already names its version, and a new writer's changes wait for the migration like any others |

The list is also part of the version's ID. So an office that was installed from a network file with another list blocks, instead of writing unchecked.

## Which changes are an application's?

Any office creates token transfers, replacements of rows that it sets aside, and demoted changes. Recognizing each of them by its stamp would
set a valid change aside whenever a form was missed. Instead capture marks the edits of a table with a list, by the existing `ChangeKind.EDIT`, and receivers check only those.
Tables without a list have the same triggers and bytes as before, and apply tests one empty map for each batch.

## What does a receiver do with a violation?

Dropping it would lose an edit and leave the origin different. Replacing it inside the apply transaction would make each of 40 offices create a
replacement, because a hub relays before it applies. So it takes the path of a row that a migration rejects: the channel waits, and the head office sets the
row aside first. The check passes once the stored row outranks the edit, which then becomes an ordinary loser.

**Not covered.** A snapshot has rows in the current schema version and without kinds, so it cannot be checked. That needs a superuser who disables the trigger, and then a snapshot transfer from that office.

## Smaller decisions

- The refusal is a row trigger. A statement trigger would refuse the cascade of a parent that has no child rows.
- Only non-writers have it, and its argument holds the list, since a `REPEATABLE READ` transaction could read an older one.
- A merge is refused at a head office that is no writer. An exception for it would have to follow promotions at every receiver.
- A non-writer's rows from before `table add` are published as demoted changes. As ordinary inserts, a depot's stale rate would beat the head office's, because it is published later.
