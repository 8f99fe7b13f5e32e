# A node whose gossip was always late expired nothing

Status: fixed.

**Found by** the log's simulation, once another read in each pass had changed the seeds' courses.

**How it showed.** Rounds made a commit every second, and one node heard of each some five seconds later. Its logs never expired.

**Cause.** A pass waited three seconds for the store's version of the table, and then gave up.

**Fix.** It then reads the missed commits from the store, as `RetentionFence` does before each deletion, and goes on unless one of them keeps more.

**Test.** Seed 96 of `LogSimulationTest.underTheGateOnlyWhatIsReleasedGoesAndRoundsFinish`.
