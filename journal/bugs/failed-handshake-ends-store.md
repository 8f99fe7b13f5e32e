# A failed TLS handshake ended a store member that had just started

Status: fixed.

**Found by** independent testing of dd0c27e, while it repeated the audit that had failed by chance.

**How it showed.** A secure member logged a `NullPointerException` from ZooKeeper and exited. One full restart lost two of three members that way.

**Cause.** ZooKeeper throws if a handshake fails while it has no quorum, and an exception in a listener ends the process. The guard against that was added only after the port had opened, and the cluster's own reconnections came in between.

**Fix.** `ClientPort.secure` makes the server with its guard, so no order of calls can leave it out. That takes reflection, since ZooKeeper's constructor and bootstrap are private. The ports for elections and followers are subclasses, and so were guarded from their start.

**Test.** `ClientPortTest`.
