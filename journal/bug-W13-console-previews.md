# W13: the console showed false previews, values and causes

**Found by** the tester of the console, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A false preview and "Resolved 1" after another administrator kept the same side | `resolve_conflict` is idempotent, so the preview described the earlier resolution | It fails unless this transaction wrote the resolution |
| JSON `null` and `NULL`, `1` and `"1"`, array bounds, `-0` and `json` text looked equal | Rows were compared as `jsonb` | `get_text_row` gives each column's text form |
| Trailing spaces were invisible | | Quotation marks |
| Nulls for a column that was renamed after the resolution | An absent member was shown as null | It is shown as absent |
| The merge dialog ignored `BEFORE` triggers | The browser computed it | A merge is previewed and checked like a resolution |
| Wrong confirmations for orphans and collisions | One text for all kinds | One for each |
| The overview blamed the network or the database alone | A neighbor cannot know why a link is silent, or what happened after the last message | The text names each possible cause |
| A stopped run did not say what it had committed | | Counts in the summary |
| A failed logout looked successful, and a replaced login stayed valid | | The error is shown, and the token is revoked |
| A holder for a key without a row | | The lookup says so |

**Test.** `ConsolePreviewIT`.

**Cost.** A merge in the console runs twice, so its triggers fire once more in a transaction that is rolled back.

## Resolved winners and a preview's other rows

**Cause.** A resolution logged replaced rows only as `jsonb`, which hides JSON `null`, array bounds and `-0`.

**Fix.** The resolution and the capture triggers log one more row of `rowship.replaced_row`, with the text forms that differ from the JSON.
It has the last `row_index` of a large row's parts, which 0.2.0 ignores. The comparison and the preview read it. Text forms above
4 MB are not logged, because the console truncates them anyway.

**Test.** `ConsolePreviewIT.distinguishesValuesThatAreEqualInJson`.

**Cost.** Not measured. A replaced row with an array or another such value replicates a second log row.
