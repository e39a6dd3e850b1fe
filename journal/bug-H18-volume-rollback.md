# H18: a rolled-back volume resumed its tokens

**Found by** the tester of the documented limits, on release 0.4.0.

**How it showed.** A hub edited a protected row while only its depot was connected. Its volume was then rolled back, and the depot went offline. The hub got a token fence as after
a reboot, edited the old row, and the first edit became a loser.

**Cause.** The only sign that other offices could give was a lost change. The hub had run and connected since the snapshot, but had shipped no change to the head office.

**Fix.** Each connection creates a history marker, which reaches all offices. An office that learns a marker of its own has an old disk, so it gets no fence.
Markers are committed synchronously before they are sent, so a power cut loses none. It costs no message.

**Test.** `RebootedTokensIT.rolledBackDiskWaitsForTheDepotIfTheHeadOfficeHasALostMarker`.

**What remains.** If no online office has a later change or marker of the office, its disk and all that it can hear equal those after a reboot at the time of the snapshot. Only waiting for each offline
neighbor after each reboot would then keep the edit from becoming a conflict; see [bug-T5-reboot-with-offline-depot.md](bug-T5-reboot-with-offline-depot.md). The fence keeps one writer.

**Not built.** A neighbor's mark also shows changes of other offices that the disk has acknowledged and lost. That would narrow the window further, and needs a new field in the handshake.
