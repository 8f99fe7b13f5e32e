# Abandoned joins stopped a node from reading any request

Status: fixed.

**Found by** an independent tester of security.

**How it showed.** After a tenant had sent 32,768 joins and closed their connections, the node answered nobody, and the status said healthy.

**Cause.** A waiting join kept 1 KiB of the memory for requests until it was answered, which could take 30 minutes.

**Fix.** A waiting join or sync gives all of that memory back once the group has taken it, since the group counts its members itself. When its connection closes, the group's callback lets go of the connection (`DroppableAnswer`). A gateway counts the 1 KiB against its memory for waiting groups instead.

**Cost.** None.

**Test.** `ConnectionTest.requestsThatWaitForMinutesKeepNobodyElseOut`. It failed before the fix and passes with it. The tester's script no longer shows the bug, with or without its trigger.
