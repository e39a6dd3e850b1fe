# L270: `office adopt` brought back an evicted row that was deleted

**Found by** a tester, by reading. A rolled-back hub inserted rows that its depot's rows evicted. One was deleted by keeping the winner, and
one was inserted again and deleted. After `office recover` and `office adopt`, both were back at every office.

**Cause.** `StoredHeads` selected every eviction entry. The network had never had those keys, so adoption inserted the old values, and
dropped the deletes as having no effect.

**Fix.** An entry counts only while the key's tombstone has its stamp. `is_head` would not do, because a halted agent does not
update it. Received and unproven rows are staged by the same query.

**Test.** `EvictionRecoveryIT`. A pinned origin stands in for the memory snapshot. **Cost.** One index probe for each entry.
