# H9: a restored hub relayed a retired office's edits at their full rank

**Found by** the tester of the documented limits. A hub's whole disk was restored to before a retirement with `--refuse-late-edits`, while the head office was offline. The hub admitted the retired
depot, whose delete later emptied the head office's table without a conflict.

**Cause.** Only the office that admits a retired one demotes its edits. Each other office applied whatever a member relayed.

**Fix.** `RetirementRule` rejects an edit that was saved after the retirement and would win. It is set aside like an edit that a list of writers rejects: the office saves the stored row again, just above
the edit's rank. That is an ordinary change, so the offices that have applied the edit converge without the retraction that `bug-S202-lost-retirement.md` asked for.

| Option | Verdict, by reasoning |
|---|---|
| Demote the relayed changes under their derived IDs | The hub has applied the originals, and the copies would differ for good |
| Halt the hub, as for a former head office's changes | Each depot that has the changes from it would have to halt too |
| Store the head office's version vector with the retirement, and reject all beyond it | It would also revert the edits that a hub had confirmed before the retirement, which is H3 |
| Compare the edit's time with the retirement's | Chosen. A clock that is ahead turns a last edit in transit into a logged loser, and one that is behind leaves the old behavior |

A snapshot with such an office's changes is merged in place, where the same check runs.

**Wrong guesses.** The first version rejected nothing, and I blamed a snapshot transfer. The cause was that stamps count from the year 2000. The second version logged a false conflict for an insert
whose demoted copy had reached the head office first.

**Test.** `LostRetirementIT.editsThatARestoredHubAdmitsAfterTheRetirementAreLate`, and `RetirementRuleTest`.

**Cost.** One query for each applied batch that has a retired office's changes. That office's channel waits at the head office until the next set-aside, which runs every 2 s.

## What remains

**The retired office still reads rows** while the hub admits it. Compare two histories in which the head office is offline, and the hub's disk is restored from the same copy:

1. The depot was retired after the copy, and only the head office and the hub's lost disk knew.
2. Nobody was retired.

The hub and the depot have the same state and get the same messages in both, so the hub admits the depot in both or in neither. In the second, the depot may have no other uplink, and one offline
office must not stop the others. Refusing is possible only at the price of that promise, and only after a restore that the agent recognizes. This was not built.

Edits keep their rank if the head office itself has lost a retirement without `--refuse-late-edits`. A thief can set the clock back.
A second retired office, whose late edits are accepted, also hands over the edits that it has received from the refused one.
