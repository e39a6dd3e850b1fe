# V7: keeping a loser failed under forced row security

**Found by** the tester of applications. `conflict resolve --keep loser` said that the conflict does not exist.

**Cause.** The command writes as the table's owner, and the conflict log hides a table from each role to which its policies apply.

**Fix.** The command runs `NO FORCE ROW LEVEL SECURITY` within its transaction, and restores the setting before the commit.

**Rejected, not built.** Showing the conflict to the owner: a tenant's policy would still hide the winner, and a kept delete would then delete nothing. Writing as the agent: the owner's triggers would get its privileges.

**Test.** `ResolutionIT.commandKeepsLosersThatAForcedPolicyHidesFromTheOwner`. **Cost.** Such a table is locked exclusively for each transaction of the command.
