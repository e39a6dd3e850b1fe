# W19: each delete failed under `array_nulls = off`

**Found by** the tester of clients, in the fix of [L4](bug-L4-nested-order.md), before its release. The literal `'{NULL}'` in
`rowship.mark_delete` was parsed under the session's setting. It is now an `ARRAY` constructor, and no other script has such a literal.
`InternalWriteIT.deleteIsCapturedWithoutArrayNulls` shows it. There is no cost.
