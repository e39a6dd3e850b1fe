# X150: the changelog omitted a new column of `rowship.conflict`

**Found by** the tester of clients.

**Symptom.** After the upgrade, a prepared `SELECT *` of the view failed, as did an insert of it into a copy and a `BEGIN ATOMIC`
function that returns its row type.

**Cause.** The fix of [C5](bug-C5-rows-that-block.md) added `return_error`. PostgreSQL determines a statement's columns when it is
prepared or stored.

**Fix.** The column stays, because nothing else tells why an evicted row does not return. The changelog has the upgrade step.

**Test.** None: the product is unchanged.

**Cost.** Such programs need that step.
