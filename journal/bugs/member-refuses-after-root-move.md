# After a move to another root, a restarted store member refused for good

Status: fixed.

Found by an independent tester of the operator's tools. It said that the leader had gone back, and advised emptying the others.

**The cause.** It compared the live table under its new root with the retired one under the root that the leader had started with.

**The fix.** A member follows a retired record to the root that it names, and reports the table there if this store has one.

**The cost.** None.

**The test.** `StoreMovesTest.aMemberThatRestartsWithTheTablesNewRoot…`.

**What was run.** The tester's script passes, with and without its control.
