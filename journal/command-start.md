# A command's start

## Problem

With `rowship status` started each second, the polled office took 61 s instead of 52. The command's JVM used the CPU, not the agent.

## Options

CPU seconds for one call on a busy machine, in one or two rounds of five calls. Each row includes the earlier ones.

| Change | Seconds |
|---|---|
| Before | 1.55 / 1.61 |
| Picocli inspects only the named subcommand | 1.03 / 1.01 |
| The class-data archive is not relocated | 1.03 / 1.02 |
| `CompileThresholdScaling=5` | 0.75 / 0.81 |
| No logger, YAML emitter or Groovy lookup | 0.74, against 1.81 before in that round |

The interpreter alone took 0.95 s, and a smaller young generation gained nothing.

Commit f6e662d9 let the launcher fetch the formatted status from the agent, without a JVM. It passed its tests and was
reverted before it was timed: it repeated option parsing, YAML and HTTP in shell, as a second path with a fallback.

## The limit

Jackson's initialization is now half of the main thread's time, and picocli's a fifth. On a head office in a catch-up, 40 calls
used 26 core-seconds, and that office took 45 s instead of 28, in one pair of runs on a host of varying speed. So the goal of no
slowdown is missed. `status --watch` and `/metrics` start no JVM for each sample.
