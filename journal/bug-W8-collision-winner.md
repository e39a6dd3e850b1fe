# W8: an invitation or a token call changed a collision's winner

**Found by** the tester of tokens, who saw the rows of a unique collision swap without a write.

**Cause.** An invited office has no known release and counted as 0.1.0, which restored that release's rank. And the tombstone of an evicted,
unprotected row looked like a key without a token, so a call gave it one, which outranks each unprotected row.

**Fix.** The old rank applies only if an office is known to run 0.1.0, or if one that runs 0.2.0 would apply it. A flag that the new rank was
once used was rejected, because an office that joins later lacks it. The token query treats an evicted, unprotected row as a live one.

**Tests.** `ProtectedViolationIT`.

**Cost.** Such a row's key cannot be inserted as a protected row until its conflict is resolved.
