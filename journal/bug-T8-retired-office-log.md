# T8: a retired office deleted none of its log

**Found by** the speed review (K34), and reproduced by the tester of known issues.

**Symptom.** A retired office kept all segments that it had handed over, whatever `rowship.retention` said. `uninstall` there
reported them as unshipped edits.

**Cause.** A mark advances only over what the peer reports as flushed, and `LateEditSession` reported nothing.

**Fix.** It reports its flushed changes each second, the demoted ones under their original IDs too. Changes that it only told the
retired office to skip still count as unflushed, so those stay.

**Test.** `LogRetentionIT.deletesSegmentsThatRetiredOfficeHasHandedOver`.

**Cost.** One small message each second on the link of a retired office.
