# A restart of the nodes forgets an edit's repeat over an older connection

Status: fixed.

**Found by** an independent tester of the last fixes.

**How it showed.** With raw requests, a short retention was held up, repeated over the older connection, and replaced by a long one. After a clean rolling restart the held edit acted for 24 of 24 topics, and without the restarts for 0 of 12. No stock client was tried.

**Cause, as read.** Only `Repeats` knows of such a repeat, and `Precedence.welcome` doesn't pass that on to a node that joins. Passing it on is the fix to try.

**Fix.** Nothing is passed on any more. The repeat is noted in [the record at the owner](../ordering-at-the-owner.md), which is stored with the topic.

**Tests.** `LateTopicChangesTest.aRepeatOverAnOlderConnectionStopsAnEditAlsoAfterEveryNodeHasRestarted`, and `StockSimulationTest`.
