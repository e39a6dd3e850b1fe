# N11: a link behind a traffic shaper never got the encodings for thin links

**Found by** a developer, in the logs of a catch-up on 40 hosts. Links of 10 Mbit/s needed 5 s to be found thin, returned to whole rows after a second, and needed another 4 s.

**Cause.** A quick frame proves a lower bound of the link's speed, and a link counted as saturated only near the highest bound of the last 3 s. A token bucket passes a burst after each idle time, which proves a false speed.
The send window drains the link every 3 s to measure the round trip, and so renewed that proof for ever. The agent's own cap has a bucket of only 20 ms, so it merely delayed the switch. With 32 kB or more, the model never switched.
Every earlier benchmark had used that cap or the test proxy, and the model's one shaped case had no backlog. So the 2 minutes at 10 Mbit/s held only for links without a bucket.

**Fix.** A shaper delays every frame once its bucket is empty, whereas a host that pauses lets some frames pass in each interval. So five intervals in succession also count as saturation if none has a quick frame of its own,
and their delivery rates are within 20%. The encodings then last for at least 8 s.

**Gain.** `experiments/shaped_link.sh` puts the kernel's `htb` with 10 Mbit/s and a bucket of 64 kB between two offices on 3 cores of a busy machine. These are 400,000 changes, in alternating runs with right copies.

| | Before | After |
|---|---|---|
| Catch-up, s | 27.1 / 27.2 / 27.7 | 17.5 / 18.3 / 16.9 |
| Bytes a change | 77 / 78 / 78 | 31 / 34 / 28 |

**Cost.** A false switch on a busy host [once took 218 s instead of 58](where-the-time-goes.md). In 540 modelled runs of 70 s with fast links and pausing hosts, one had a false switch of 1.7 s, both before and after the fix.

**Test.** `ThinLinkRuleTest.shapedLinkToASlowDecoderGetsWholeRowsOnlyBriefly`, which was never thin without the fix.

**Rejected on paper.** Taking `bandwidth_mbit_s` as the link's speed would have improved the benchmark, and no link whose speed is not configured.
