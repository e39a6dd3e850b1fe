# T4: a deferred replica trigger stopped capture

- **Found by** the tester who reviewed the assumptions about PostgreSQL. A local insert was shipped only after a trigger of 20 s had ended.
- **Cause.** Apply ran `SET CONSTRAINTS ALL IMMEDIATE` under the monitor that capture takes to read the applied version vector.
- **Fix.** It runs before the monitor is taken.
- **Test.** `AppliedVersionVectorIT.waitingDeferredCheckDelaysNoReader`.
- **Cost.** One more round trip for each apply transaction; not measured.
