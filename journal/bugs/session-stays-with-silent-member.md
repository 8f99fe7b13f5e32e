# Coordinators stayed with a silent store member, although they had hung up on it

Status: fixed.

**Found by** `ZoneWorkloadsIT`, in a full build.

**How it showed.** Both remaining coordinators were connected to the lost zone's member. They logged again and again that it didn't answer, but took the lease only after 200 s. That is a third of the test's lease. A node in the same run took 1.4 s to leave it.

**Cause.** `StoreSession` closed the socket under ZooKeeper's client, which notices that only when it has something to send. No new call came, so it took the next ping. With the default lease that is up to 1.7 s away, which may be why a lost zone's 3 s were missed at times.

**Fix.** The session queues one request after closing the socket. It costs nothing.

**Test.** `SilentMemberTest`.
