# Restarts in waves kept a stuck split open beyond its 210 s

Status: fixed.

**Found by** an independent review of [the deadline's pause](late-machines-abort-a-split.md), and shown on scripted nodes. It wasn't played on real processes.

**How it showed.** Machines restarted for 28 s, were quiet for 2 s, and began again. A split whose source's log couldn't be closed was still open after 210 s.

**Cause.** A gap of over a second ended a pause, so the next one had a new limit of 60 s and owed no rest. The grace, which the deadline followed before, has the same hole.

**Fix.** Only a gap as long as the rest, which is 10 s, ends a pause. The deadline still runs in shorter gaps.

**Cost.** Two restarts that are under 10 s apart share one limit, so the deadline may run for 10 s during the second.

**Test.** `SplitLifeTest.itEndsInTimeIfRestartsComeInWaves` fails without the fix.
