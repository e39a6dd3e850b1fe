# Offices listed different open conflicts after three key changes

**Found by** a tester of the operator's tools. Three disconnected offices gave one row different keys, in a table with a unique column.
Each office then listed other old keys as open, and `verify` passed. No row was lost.

**Cause.** `rowship.key_change_eviction` hides the loser of a key change while an eviction among the new rows stands for it. It paired the
loser's new key with that of its first winner, which depends on the order of arrival.

**Fix.** The view takes the new keys of all losers of the old key, and of their first winners. That set is the same in each order.
An office with 0.4.0 has no such view, and lists these losers as open until it is upgraded.

**Test.** `DivergingKeyChangeIT`. **Cost.** One more index lookup for each loser with a new key, not measured.
