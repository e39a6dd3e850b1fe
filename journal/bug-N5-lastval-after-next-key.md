# N5: `lastval()` failed after `next_key()`

**Found by** the list of known issues, which names no finder. An ordinary role got `42501`.

**Cause.** The session's last sequence was Rowship's counter. Only a replicated row's trigger moved the key to the sequence that each role can read.

**Fix.** `next_key()` does that itself, once the rest of Rowship is installed.

**Test.** `CaptureSessionIT.lastvalIsTheKeyOfNextKeyBeforeAnyWrite`.

**Cost.** Three more calls of an unlogged sequence for each key; not measured.
