# A split that was repeated with its key started a second split

Status: fixed.

An independent tester of the operator's tools repeated a split after 70 moves had ended, and got another partition.

**Cause.** Keys were looked for only among the listed splits, and the table lists 64 that have ended.

**Fix.** When the table drops a split, it keeps a digest of the key, the split's id and how it ended. A repeat is then refused with a message that says so,
since there is no longer a split to show. A table can't grow without bound, so it keeps 10,000, which [the reference](../../docs/reference/admin-changes.md#keys)
states. The policy's and the rebalancer's moves have no keys and push none out. A copy that is merely late is also refused for [its basis](late-admin-request.md), however old.

**Cost.** Up to about 200 KB in a snapshot of the table.

**Test.** `LateOrdersTest.aKeyOutlivesItsSplit`. The tester's script passes, also as a control.
