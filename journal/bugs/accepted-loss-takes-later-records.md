# After an accepted loss, one kill lost records that were acknowledged later

Status: fixed.

Found by independent testing. Three disks that held a running node's checkpoint were given up. A minute later that node was killed, and 500 of 500 new records were gone.

**The cause.** The owner went on naming the lost checkpoint as the start of a replay, and an heir that met one lost entry dropped the whole log.

**The fix.** Owners write a whole checkpoint before they acknowledge more. Heirs replay what is left, and take adopted topics from their earlier holders. [The design](../what-a-loss-leaves.md) has the wrong guesses, and what is left.

**The cost.** Every acceptance pauses the appends of each older node for one checkpoint. A failover from a damaged log reads the last checkpoint of every log, and waits if one can't be read. Neither was timed.

**The test.** `LossSimulationTest`, and `GivenUpDisksTest` for the early checkpoint. The simulation's checkpoints fit into one entry, so only `OwnLogTest` shows that answers are held.

**What was run.** The tester's script passes.
