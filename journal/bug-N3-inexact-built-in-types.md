# N3: a `jsonpath` changed its meaning at other offices, and some values blocked their origin

**Found by** a tester of clients.

**How it showed.** PostgreSQL 15 prints `5 + ($.kg * $.rate).ceiling()` without its parentheses. The origin computed 18 and the other offices 25, while `verify` passed. A `jsonpath`
whose text cannot be parsed, a circle with a negative radius, an overloaded `regproc` or a `timetz` with an offset of 16 hours committed, and then blocked all of the origin's later changes.

**Cause.** `may_have_inexact_text` took each built-in type but `tsquery` for exact. `reparse_value` also accepted a value whose binary formats were equal, and that of `jsonpath` is its text.

**Fix.** These types are parsed again in the writing transaction, as an extension's are. So the origin stores what the others will, or refuses the statement.

**Cost.** Each written value of these types needs a function call. It was not measured.

**What remains.** An office that such a value has already blocked stays blocked. The tester's `conflict set-aside` then blocked the other direction too, which was not traced.

**Test.** `TextFormIT`.
