# S300: links of a replaced authority stayed open

**Found by** the tester of operator tools. After `join --new-ca --keep-database`, a running agent went on exchanging rows with an office
that had only a certificate of the old, possibly stolen, authority.

**Cause.** The credentials were reloaded only for a new connection.

**Fix.** The periodic link check reloads them too, and closes every connection once the authority's key has changed. A renewal closes none.

**Tests.** `LinkManagerTest.closesTheLinksOfAReplacedAuthority` and `keepsTheLinksAfterARenewal`.

**Cost.** Four `stat` calls a second. An office is cut off from its parent's join until its own, as it already was after any reconnection.
