# Tests that fail only now and then

CI runs about 1,660 integration tests once, and four of five submissions were refused for one such test. This is a search for the next ones.

## Findings

### A relaxed check was restored minutes late

`CheckRelaxer` paused for 50 times the duration of its whole pass, without a limit. The pass includes its catalog queries and each successful restoration.
So one pass of 2.4 s on an overloaded machine would exceed the timeout of `LateViolationIT.waitUntilRestored`. For a user, a validation of one minute delayed the
other checks' restoration by 50 minutes. It was found by listing each pause that is a multiple of a measured duration, as in [Y3](bug-Y3-constraint-monitor-pause.md), and has not failed in CI.

Now only a scan that finds a violating row counts, because only that work is repeated, and the pause is at most 10 minutes.
`ConstraintMonitorIT.restoresACheckSoonAfterASlowRestoration` timed out before the fix.

### A join right after its invitation was refused

With 3 s added to each periodic task, `NetworkInvitationIT` failed with "joined is not a member of the network". The head office checked a new office's name against its cached topology,
which follows the database by 200 ms or more. The test redeems the invitation in its own JVM, right after the command has ended. A user's `join` needed a stalled agent to meet this.

The head office now reads an office that its cache lacks from the database, as it already did for an invitation. The test then passed with the delay.
A new test that invited and joined five offices without any pause passed also without the fix on starved cores, so it was dropped. No test fails reliably without this fix.

### A test started before the releases were known

With the same delay, `NetworkInvitationIT` first failed with "fallbacks need release 0.4.0 at every office". A periodic exchange stores the offices' releases.
Until then, an office also refuses the features of format 5 and creates no history marker. Some classes waited for it, and most did not. Now `TestCluster.start` does.

### A first copy waited after each relaxed check

The last test of `LateViolationIT` took 72 and 111 s in two full runs. Its rebuilt depot needs one attempt for each of six relaxed checks, and waited up to 23 s between two attempts.
Together they took 69 s of one wait's 120 s. Commit d4981364, made for another reason, ends that delay when the catalog changes.
