# One-way tables

A *one-way table* has a list of *writers*, the offices that may write it. Every office still receives its rows. Name the writers in
the [network file](../../../docs/configuration.md), as in `rate: {writers: [head]}`, or by a command:

```sh
rowship table add rate --writers head
rowship table set-writers rate --writers head,hub-1
rowship table set-writers rate --all-offices
```

At any other office, a write of a row fails at once with SQLSTATE `RS004`, and the message names the writers. That includes `COPY`, `MERGE`,
a trigger's write, and a cascade from another table. A list needs release 0.5.0 at every office.

A new list takes effect at each office when it runs that migration, and `rowship wait` waits for all. Until then the office writes under
the old list, and **those edits replicate as usual**, however late they arrive. The same holds for an office that is restored to
before the change.

| Subject | At an office that is no writer |
|---|---|
| [Tokens](../../../docs/tokens.md) | A token call fails with `RS004`. The office still passes tokens on, and releases those that it holds |
| [Conflicts](../../../docs/conflicts.md) | Keeping the winner works. Keep a loser at a writer |
| [Merge functions](../../../docs/merging.md) | They run at the head office, so list it if the table has one. Otherwise the conflict stays open, with the cause in `merge_error` |
| Rows from before `table add` | They are published like [adopted rows](../../../docs/runbooks.md#adopt-existing-rows): a new key is inserted, and a row that differs from a writer's becomes a loser |
| A [promoted](../../../docs/runbooks.md#promote-a-new-head-office) office | It does not inherit the old head office's entry, so run `set-writers`. `rowship doctor` warns of a table whose writers are all retired |

Receivers check the list too, because a superuser can disable the trigger that refuses the writes. Such an edit enters no other office's table. Its
office's changes wait, and after 45 s it is [set aside](../../../docs/constraints.md#what-setting-aside-does) as a conflict's loser. Receivers cannot check
the rows of a [snapshot transfer](../../../docs/architecture.md#snapshot-transfers), so the list is no defense against a [compromised office](../../../docs/security.md).
