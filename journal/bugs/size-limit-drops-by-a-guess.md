# The size limit dropped a repaired entry ahead of an older one that made room enough

Status: fixed.

The log simulator found it, once a change to when logs write had given seed 107 of `ZoneSimulationTest` another history. Half of the limit was left where 70% is promised.

**The cause.** A large ledger that came by repair is compared with another large one by a guess, which takes their entries to have come evenly. The guess put a young stretch first.
The truly older one went next, and was so large that it would have been enough by itself.

**The fix.** `SizePlan` gives back a stretch that went first only by a guess, if the disk is under its target with it. A wrong guess can still cost a young stretch in place of an older one of the same size.

**The test.** `OldestFirstTest.whatIsOnlyGuessed…`.
