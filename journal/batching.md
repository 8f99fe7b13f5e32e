# Batching

## The problem

CPU follows log entries, not appends: each entry is three network writes, three fsyncs and the wake-ups between them,
whatever its size. Batching saves that and makes appends wait. And one cluster has both kinds of node at once: most take
750 appends a second, and the one with the hot partition takes 50,000.

## The options

- **Fixed.** The log is written on a steady beat, and sleeps through beats with nothing to write. It is the simplest
  rule, and its cost is known in advance. We tried 1 ms and 5 ms.
- **Adaptive** (`OwnLog.dueAtNanos`). An append after a quiet spell is written at once. Otherwise writes are
  `log.linger` apart, 5 ms, and that shrinks to 1 ms as entries grow, so that writes are spent where many appends wait.
  No partial entry is written while three are unanswered.

Under both, an entry that reaches 256 KB goes at once.

## The figures

The three were timed in turn, in a rotating order, on an idle 32-core machine with all nine nodes on one real ext4 disk.
The traffic was as in `hot-split.yaml` without the split, with one append of history, 12 s of warm-up and 12 s on the
clock. There were three seeds, listed in order, and every run kept every promise. Counts are for the whole cluster
unless they say otherwise.

**750 appends/s on each node**, over 50,000 topics:

| | adaptive | fixed, 1 ms | fixed, 5 ms |
| --- | --- | --- | --- |
| server cores | 5.3, 4.7, 4.6 | 7.3, 7.6, 6.8 | 4.7, 4.7, 4.0 |
| entries a second | 1,973, 1,963, 1,964 | 4,399, 4,440, 4,454 | 1,738, 1,733, 1,719 |
| disk flushes a second | 3,829, 4,471, 4,448 | 6,504, 6,514, 7,065 | 4,291, 3,871, 4,269 |
| p50, ms | 4.6, 4.1, 4.1 | 2.6, 2.6, 2.4 | 4.6, 4.7, 4.4 |
| p99, ms | 9.6, 8.4, 8.4 | 7.0, 6.6, 6.0 | 8.9, 8.7, 8.2 |
| worst one-second p99, ms | 11.8, 9.3, 9.2 | 8.1, 7.8, 7.4 | 9.9, 9.3, 8.7 |

**50,000 appends/s on one node**, and 5,555 more over all nine:

| | adaptive | fixed, 1 ms | fixed, 5 ms |
| --- | --- | --- | --- |
| server cores | 6.7, 6.0, 6.3 | 8.4, 8.7, 8.6 | 5.5, 5.1, 5.5 |
| entries a second | 2,385, 2,401, 2,432 | 4,158, 4,329, 4,383 | 1,687, 1,684, 1,691 |
| of those, on the busiest node | 742, 742, 760 | 930, 955, 955 | 199, 199, 198 |
| disk flushes a second | 4,592, 4,927, 5,050 | 5,424, 5,504, 5,357 | 3,877, 3,833, 3,623 |
| p50, ms | 4.4, 4.0, 4.0 | 4.3, 4.4, 4.3 | 6.8, 6.7, 6.9 |
| p99, ms | 9.2, 8.4, 8.0 | 8.9, 9.6, 8.8 | 11.9, 11.5, 12.2 |
| worst one-second p99, ms | 11.7, 11.6, 9.6 | 10.0, 15.3, 9.8 | 16.0, 13.2, 20.7 |

## The choice

Adaptive, though it doesn't win everywhere.

- At 750 a second it can't be told from a fixed 5 ms, which may even be a little cheaper. A fixed 1 ms takes 2 ms off
  the p99 there, for half as much CPU again.
- With a hot node it has the waits of a fixed 1 ms for 28% less CPU, since the eight cool nodes don't write at the hot
  one's pace. A fixed 5 ms saves another 12%, but adds 3.5 ms to the p99 and 4.4 ms to the worst second. All these
  compare medians.

So each fixed interval suits one kind of node, and an operator would have to know beforehand which node will be hot. The
worst second on the hot partition is the figure that matters most, and the adaptive rule gets it without paying for it on
every other node. Those who prefer short waits to CPU can lower `log.linger`.

We guessed that writing at once after a quiet spell would show at the low rate. It hardly does: at 750 a second a log is
seldom quiet for 5 ms. The gain comes from following the entries' size.

These figures are from when the log wrote once more in a linger for every 3 KB in its entries. That has since become
8 KB, so that the two halves of a split partition write less often, and the comparison wasn't repeated.

The shortest gap has since gone [from 1 ms to 2](half-a-million-a-second.md). Now [completions clock a busy log](append-path.md).

At 150,000 appends a second the linger still decides the CPU. In two alternated pairs, 5 ms gave 17,300 and 20,000 appends a
core-second, and 15 ms gave 25,000 and 27,000, for 2.4 ms more at the median. The default stays, since waits matter most.

The fixed rule is in commit `bc911d9` and was removed in `09b0332`. To time it again, check out the first, build, and run
`rivals/run.py lab-runs/run 801 cool:usual:5ms cool:fixed:1ms cool:fixed:5ms`, and the same with `hot` for `cool`.
