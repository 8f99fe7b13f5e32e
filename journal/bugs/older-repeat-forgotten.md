# A restart of the nodes forgets an edit's repeat over an older connection

Status: open.

Known issue: If a stock client's edit is held up on its way to a gateway, and the client repeats it over an older connection with the same `client.id`, the held edit can still act
after the nodes have restarted, even one at a time. An old `retention.ms` can then hide acknowledged records. Give each admin client its own `client.id`, and repeat a
change from the client that first sent it.

**Found by** an independent tester of the last fixes.

**How it showed.** With raw requests, a short retention was held up, repeated over the older connection, and replaced by a long one. After a clean rolling restart the held edit acted for 24 of 24 topics, and without the restarts for 0 of 12. No stock client was tried.

**Cause, as read.** Only `Repeats` knows of such a repeat, and `Precedence.welcome` doesn't pass that on to a node that joins. Passing it on is the fix to try.

**Why it is open.** It was found in the last check of the round, when no time was left to test a fix. None was tried.

**Test.** `OlderRepeatsTest.aNodeThatJoinsIsToldOfAnEditsRepeat` is expected to fail.
