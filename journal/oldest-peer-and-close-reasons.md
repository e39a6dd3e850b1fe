# The oldest peer, and typed close reasons

## Refusing releases before 0.3.0

**Problem.** Support for running offices of 0.1.0 and 0.2.0 was spread over tokens, receipts, comparisons, the collision rank, capture and
enrolment. Much of it switched on `get_outdated_offices(2)` or `(3)`, so one offline or merely invited office held features back everywhere.

**Decision.** `HandshakeCodec` refuses a hello below format 3. Ordinary links and late edits both decode it first, so one check covers both.
Enrolment recognizes an old side by the missing `schema_offset` or `schema_part`. The upgrades of stored data stay.

**The office behind a 0.3.0 hub.** Release 0.3.0 still accepts an old neighbor, so changes and calls can pass between 0.4.0 and 0.2.0.

| Option | Result |
|---|---|
| Refuse a 0.3.0 neighbor with an old office behind it | Not built. One offline depot would cut off its hub, and the record that says so could not be corrected over the refused link |
| Keep the downgrades for that case | Keeps the code that was to go |
| Let changes pass, and fail the checks whose answer could be wrong (chosen) | `verify` omits the office, and `wait` fails (L13), both with the upgrade path |

The cost: 0.3.0 understated the size of a joined segment so that 0.2.0 would not start its faulty table exchange, and 0.4.0 does not. The manual
says not to mix the three releases.

**What stayed.** `create_token_hold` keeps its unused `deadline`, because a call can span an upgrade. `Scan` keeps two flags that 0.3.0 reads.
The repairs of data from formats 1 and 2 scanned the log and the tombstones in every upgrade; they now run only with the scripts of format 3.

## Typed close reasons

**Problem.** Referrals to a parent, the clone check and the notice of a retirement were parsed from the text of a close frame. Those refusals
come before any hello, so the sender does not know the peer's format.

| Option | Why not |
|---|---|
| A prefix or a suffix in the text | 0.3.0 anchors its patterns at both ends |
| A new frame before the text | 0.3.0 closes at an unknown frame, and never reads the text |
| The format in the transport's hello | 0.3.0 requires its exact length, and refusals precede it |
| An application protocol in the TLS handshake (chosen) | 0.3.0 ignores the extension in both roles. It costs no round trip |

`Format3CloseText` is the only parser left. `StopReason` still compares text, but only to word the status.
