# Two overlapping revocations left no operator's token

Status: fixed.

An independent tester of security revoked both of a cluster's operators' tokens at once. Both calls succeeded, and nobody could change anything afterwards.

**Cause.** The operators were counted on an HTTP worker, before the request was queued.

**Fix.** `TokenChanges.revoke` counts them in the table that the commit replaces, together with those of the lease holder's file. It costs nothing.

**Test.** `LateOrdersTest.overlappingRevocationsLeaveOneOperator`. The tester's script passes, also as a control.
