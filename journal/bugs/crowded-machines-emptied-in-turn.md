# Machines that were all a little late were emptied in turn

Status: fixed.

**Found by** a review of [the rule for slow machines](slow-machine-keeps-its-partitions.md), which caused it. It was shown with scripted nodes, and not on real processes.

**How it showed.** Three machines were held up for 0.4 s at random, each as often as the others. At two of four rates, the lease holder emptied a machine and filled it again. At one of them it then went on to the next machine.

**Cause.** A machine counted as slow if it was overdue for a quarter of the time, and the others as well if they were just below that. When all are near that mark, chance soon puts only one above it.

**Fix.** It must also be overdue for four times as long as the median machine, in each of the three periods.

**Tests.** `MachineHealthTest.nothingMovesIfAllMachinesAreHeldUpAboutAsOften` failed before. `aSlowMachineStandsOut…` shows that a slow one among crowded ones is still emptied. Two lab runs with 12 and 24 nodes, at a load average of 160 to 340, emptied no machine, but each lasted only about two minutes.

**Cost.** A machine that is less than four times as late as the others keeps its partitions.
