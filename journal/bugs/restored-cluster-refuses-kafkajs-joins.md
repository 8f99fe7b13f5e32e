# After a new epoch, every move refused a healthy kafkajs consumer's join

Status: fixed.

**Found by** an independent tester of [the rule about a returning partition](late-change-meets-returning-partition.md), which had caused it.

**How it showed.** After `cleave table accept-loss`, the groups of six kafkajs consumers moved three times. All 18 joins at the new owner got `COORDINATOR_NOT_AVAILABLE`. Each time the consumer went on for about 11 s without
being able to commit, so each read 85 to 139 of its 430 records twice.

**Cause.** In such a cluster every move counts as a return, which refused all changes on older connections. kafkajs joins over the connection that it already has, and doesn't repeat a join after that error. A real return did the same.

**Fix.** A move no longer stops a join, unless it names only an instance and so would fence another process. A commit is also served if its member's join and sync show that it was sent after the move (`RoundTrips`).

**What it costs.** A join that is held up while its group moves away and back can cause one rebalance. Refusing it cost healthy consumers more than that.

**What we ran.** In two runs of the tester's script each consumer read 0 to 7 records twice, and in its control 0 to 3. In all three, four or five joins were told `NOT_COORDINATOR`, which kafkajs repeats.
The one that we looked at had gone to the former owner, and its consumer had joined 0.3 s later.

**Tests.** `PrecedenceTest.aReturnStopsOnlyAJoinThatCouldFenceAnInstance` and `aJoinAndItsSyncShowThatACommitIsYoungerThanTheReturnsBeforeThem`.
