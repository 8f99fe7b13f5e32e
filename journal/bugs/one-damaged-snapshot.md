# A store member with one damaged snapshot voted with a hole in its tree

Status: fixed.

Found by an independent tester of the control plane. A member that had caught up from a snapshot restarted with one byte of that file damaged. It won
an election, and could get the healthy copies barred too. The project had known this only for two damaged files.

**The cause.** ZooKeeper falls back to an older snapshot in silence, and replays its logs across the gap that the transferred snapshot had covered.

**The fix.** A member treats its data as damaged, sets it aside and copies the others', if its newest snapshot can't be read, if it has none, or if
the transactions that it replays skip a number. After a transfer it deletes its older snapshots, so that they can't pass for the newest. A leader no
longer sends old log files, which could have the same gap. The only member of a store never gets a transfer, so it may still fall back if its logs
skip no number; with a damaged snapshot and also a log that is cut short just before an election, it can't tell.

**The cost.** A member that lags by more than the leader keeps in memory is always sent a whole snapshot.

**The test.** `StoreDisksTest.aMemberThatLosesTheSnapshot…` and `theOnlyMemberGoesBack…`.

**What was run.** The tester's script passes with a new disk and with a lagging member, with and without its control.
