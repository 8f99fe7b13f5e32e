# Messages that waited for the peers' thread were bounded only in number

Status: fixed.

**Found by** the developers, by reading, when they [bounded the links' memory](../peer-memory.md). It was never seen on real processes.

**Cause.** A message is encoded and counted only on the I/O thread. Before that, 16,384 could wait, and a hand-over's chunk may have 4 MB.

**Fix.** `SendQueueLimit` estimates each message's payload. While 64 MB wait, it drops further ones of over 16 KB, as a full link does. Encoding at the sender would be exact, but would move that work to the node's thread.

**Test.** `PeersTest.largeMessagesDoNotPileUpForABusyThreadAndSmallOnesStillPass`.

**Cost.** A few type checks for each message. A new kind of large message must be added to the estimate.
