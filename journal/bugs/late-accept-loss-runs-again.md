# A `cleave table accept-loss` that was paused at its start began a further epoch when it woke

Status: fixed.

An independent tester gave the lead, and it was then shown on separate processes. The command was paused, a second run went through, and the first was woken. Every node and coordinator
exited once more, although the documents say that such a run changes nothing. No record was lost.

**The cause.** A run is stopped by the next one only once it has read the store's record. Before that it looked like a later run.

**The fix.** The command stops if another run has taken [a claim](../../docs/internals/store-writes.md#claims) since its own process started. It compares the claim's age, by the store's clock, with its own uptime,
so the two machines' clocks needn't agree.

**The cost.** One more transaction. A run that is held up before Java has started, or on a machine whose clock stands still meanwhile, can't know when it was ordered, and counts as a later run.

**The test.** `NewEpochTest.aCommandThatWakes…` fails without the fix.

**What was run.** The same case after the fix, paused 0.05 s and 0.6 s after its start. Both times it exited with 1 when it woke, and changed nothing.
