# A replaced lease holder answered from its old table

Status: fixed.

An independent tester who checked clients' histories saw the ring version go back, and a split that had been cut over denied, for up to 10 s after the
lease holder was cut off.

**Cause.** The holder answered from memory until its store client gave the session up.

**Fix.** It answers about the table only after a transaction in the store, begun after the request arrived, has found its fence to be the highest.
A transaction needs a quorum, which a read doesn't. `FenceChecks` lets all who wait share one. A holder that is told that it has been replaced passes the
call on. One that can't ask answers 503, except for the status, which says that its table may be old.

**Cost.** Each such read waits for one transaction, and a commit can wait behind one. Without a store, the lists of partitions and splits no longer answer
for the few seconds that they used to, and nor does `/readyz` on the admin port.

**Tests.** `LateAdminCallsTest.aReplacedHolderNeitherConfirmsNorShowsItsOldTable` and `aHolderThatCannotAskTheStoreGivesOnlyAStatusThatSaysSo`.
The tester's script passes, also as a control.
