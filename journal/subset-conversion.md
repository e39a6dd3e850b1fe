# Converting existing tables to scopes

A scope must be in the primary key, and an existing application has the key `id`. The fix script therefore extends each key, keeps `UNIQUE (id)`, and
copies the scope to the child tables by a trigger. The first script was tested with plain SQL on three tables. It was then tried with Django 5.2
(`DjangoSubsetIT`), and with `init`, `psql` and `join` on a schema with `serial` keys.

## GROUP BY

PostgreSQL lets a query select other columns while it groups by the primary key, but not by a unique constraint. Django's `annotate` relies on that, and
failed with `column "yard_shipment.code" must appear in the GROUP BY clause`.

| Option | Result |
|---|---|
| Set Django's `allows_group_by_selected_pks` to false, in two lines of `settings.py` | Chosen. Models and queries stay the same, and Django lists all selected columns. Hand-written SQL and other ORMs must still change |
| Keep `PRIMARY KEY (id)`, and let Rowship's key be a unique index of `id` and the scope | The only way to leave all SQL unchanged. Not built: about 30 places take the primary key as the row's identity, among them eviction, the table exchange and the DDL guard, and the fault test covers none of that |

## The trigger that copies the scope

CPU time for an inserted child row, from one run of 50,000 rows in a plain table:

| Trigger | µs | Behavior |
|---|---|---|
| None | 5.8 | |
| A static query | 9.2 | Has the names as text. After Django's `RenameModel` or `RenameField`, the migration would succeed and every insert would fail |
| A query that it builds from the foreign key's catalog row | 53.4 | Chosen. It survives both renames |

A helper function with a `BEGIN ATOMIC` body would follow renames too. It was not tried, because it blocks `ALTER TYPE` of each column that it names. An application
with large bulk inserts can replace the function by a static one.

The trigger locks the referenced row `FOR KEY SHARE`. Otherwise an insert during a reroute would copy the old scope and violate the foreign key. That lock needs
the `UPDATE` privilege, so the function runs as the table's owner.

## Other changes to the script

| Finding | Change |
|---|---|
| A later child of a replicated table: the migration was refused, because its `UPDATE` reads replicated rows | The script omits the `UPDATE`, so that child must be empty |
| The same script widened a `serial` site's references to `bigint`, and gave the children `integer` | Copies are `bigint` or `text`. A later `max_length` in Django then needs no change either |
| A view that groups by the key made the script fail | An obstacle that names the view |
| By reading: a self-reference, a second parent or a reference to a unique column got no fix | Each such key is extended. `ON DELETE SET NULL` names its earlier columns |
| By reading: a nullable scope column became `NOT NULL` without a word | An obstacle without a fix |
| By reading: `ON CONFLICT ON CONSTRAINT t_pkey` would mean the extended key | The unique constraint keeps that name |
| By reading: the copy fired triggers such as `updated_at` | They are disabled around it |

Removing and adding a replicated table logged one resolved conflict for each row, because both offices published their equal copies. With 40 offices, each
would ship the whole table. So the other offices should empty it first.

Not tried: Hibernate, and a Django migration that changes the type of an extended foreign key, which Django does not find in the catalog.
