# A change of a token's quota undid an overlapping change of its scope

Status: fixed.

An independent tester of security sent both at once. Both were confirmed, and the tenant went on reading what had been taken from it.

**Cause.** An HTTP worker merged the change into its own copy of the token, and the coordinator stored the whole copy.

**Fix.** The coordinator gets only the change, as `LimitToken`, and merges it into the table that the commit replaces. It costs nothing.

**Test.** `LateOrdersTest.overlappingChangesOfAScopeAndAQuotaBothHold`. The tester's script passes, also as a control.
