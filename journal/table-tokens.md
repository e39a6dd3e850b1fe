# The tokens of a whole table

## Problem

An import of 100,000 rates needed 100 calls, could lose its first tokens before the last arrived, and had to list each new key.

## Decisions

Options marked "rejected" were reasoned through, not built.

**Existing rows use the protocol for single keys, in windows.** Each step reads all active keys, so 100,000 at once would make each step of a
single request take over a second. The keys stay in the database, and the agent requests 4,000 after a cursor. Conditions therefore work
with offices of format 1. Rejected: a bulk recall with the condition, which would run a user's SQL in other offices' agents and need its own
rules for fairness and crashes.

**Keys without a row follow one table token.** It is the token of a key in the internal table `rowship.table_token`, so queues, suspension,
retirement and the wait for the last holder's changes apply to it unchanged. Rejected: a delegation by messages, which a restored head office forgets.

**A row lock orders first tokens and the table token.** An insert share-locks a row that the transfer updates. Rejected: an advisory lock, under
which a `REPEATABLE READ` transaction would still see the old holder.

**A hold is a row and a session's advisory lock.** It survives the agent and ends with the connection, without a clock.

Wrong at first: a recalled token admitted no new request, so a session that held a table waited for itself in `acquire_token`.

## Measurements

Single runs with 5 local offices and 101,000 rows, on 32 cores that other clusters shared. Single calls came from a depot, for other rows of the table.

| From, to | Keys | Load average | Call | Single calls, median / maximum |
|---|---|---|---|---|
| Head office, hub | Whole table | 23 | 8.8 s | |
| Head office, hub | Whole table | 51 | 17.3 s | |
| Hub, other hub | Whole table | 61 | 15.5 s | |
| Hub, its depot | 100,000 | 21 | 15.0 s | 0.30 / 0.53 s |
| Depot, other hub | 100,000 | 18 | 18.7 s | 0.13 / 0.42 s |
| Hub, other hub; both at 20 Mbit/s and 25 ms | 100,000 | 16 | 19.0 s | 0.27 / 0.53 s |

Samples of `pg_stat_activity` show the requester reading its window's tokens for a third of the time, and the head office writing transfers for a seventh.
Reading only the keys that an apply has changed is the next step.
