# A replaced lease holder confirmed changes that weren't in the table

Status: fixed.

An independent tester of the control plane cut the lease holder off, shortened the retention through its successor, and set it back through the old
holder. That confirmed 7 days while the table said 10 s, and a record expired.

**Cause.** A request that seemed to change nothing was answered from memory, so no fence was checked.

**Fix.** Such an order is now [committed like any other](late-admin-request.md), and every answer follows [a check of the fence](old-holder-answers.md).

**Cost.** See those two.

**Test.** `LateAdminCallsTest.aReplacedHolderNeitherConfirmsNorShowsItsOldTable`. The tester's script passes, also as a control.
