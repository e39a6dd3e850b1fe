# T300: `uninstall` refused although `wait` had passed

**Found by** a failure of `UninstallIT` on a busy machine.

**Cause.** Progress reports are one round trip apart. A frame that spanned a short outage made that round trip up to 15 s, and the next report was
scheduled with it. So the peer's mark trailed for longer than `uninstall` waits.

**Fix.** The interval uses the latest round trip when the report is due, so the next acknowledgement corrects it.

**Test.** `UninstallIT.findsNoUnshippedEditAfterAShortOutage`. Its first form wrote during the outage, and passed without the fix. There is no cost.

The new timing exposed a mistake in the simulation. Its planted `FORGET_SOURCE` withheld frames of a compressed stream, so a later one could not be
decompressed. With that fault, the session now gets all frames plain. The seeds and the checker are unchanged.
