# Two misleading messages after a retirement (W333, W334)

**`wait` at a retired office** blamed the offices that no longer answer it. The probe's endpoint now refuses at once, and names the retirement.

**The agent after `uninstall`** was meant to find no installation, and exit. But the command drops its role before it reconnects, and PostgreSQL answers
a missing role like a wrong password. That also happens after a restore, where the agent must keep trying.

| Option | Why not |
|---|---|
| Refuse while an agent runs | The command relies on the agent to ship the last edits |
| Write a marker to the office's directory | The command also runs on staging copies, and without any directory |
| Drop the roles in a second transaction | An interruption would leave a login with `REPLICATION` |
| **Commit once the agent has reconnected and waits for the transaction** | Chosen. The tables stay locked meanwhile, for at most 15 s |

An agent that starts later still cannot tell the two causes apart, so its message names both. Tests: `HandoverIT`, `UninstallIT`.
