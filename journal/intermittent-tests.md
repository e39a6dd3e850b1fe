# Tests that fail only now and then

CI runs about 1,660 integration tests once, and four of five submissions were refused for one such test. This is a search for the next ones.

## Findings

### A relaxed check was restored minutes late

`CheckRelaxer` paused for 50 times the duration of its whole pass, without a limit. The pass includes its catalog queries and each successful restoration.
So one pass of 2.4 s on an overloaded machine would exceed the timeout of `LateViolationIT.waitUntilRestored`. For a user, a validation of one minute delayed the
other checks' restoration by 50 minutes. It was found by listing each pause that is a multiple of a measured duration, as in [Y3](bug-Y3-constraint-monitor-pause.md), and has not failed in CI.

Now only a scan that finds a violating row counts, because only that work is repeated, and the pause is at most 10 minutes.
`ConstraintMonitorIT.restoresACheckSoonAfterASlowRestoration` timed out before the fix.
