# W101: `verify` reported equal XML values as different from those of a 0.2.0 office

**Found by** a tester, as a lead.

**Cause.** Since 0.3.0, the image of an array or composite keeps each XML declaration, and that of 0.2.0 does not. The hashes of one
stored value differed.

**Fix.** A scan uses the earlier image unless the caller and all offices have format 3. A repair checks its rows with the scan's image.

**Test.** `MixedReleaseIT.comparesNestedXmlInTheFormThatAllOfficesHave`.

**Cost.** A difference in only such a declaration shows once all compared offices are upgraded.
