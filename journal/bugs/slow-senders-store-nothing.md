# Many producers on a slow link had nothing stored

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** 96 producers shared 30 Mbit/s. In 30 s the link carried 112 MB, of which at most 4 MB were acknowledged, and the node closed over 500 connections.

**Cause.** A request counted as moving only after each 8 MiB. So while others waited for memory, every ordinary request had 2 s to arrive, and was then sent again.

**Fix.** Every 4 KiB count as progress (`Progress`). [The decision](../full-links.md) has the rules.

**Test.** `TokenSharesTest.requestsThatArriveSlowly…`, and `aRequestThatOnlyCreeps…` for the guard that remains.

**Cost.** A client that has been slow and then stops keeps its memory for up to 10 s instead of 2 s. One that keeps up 8 KiB/s keeps it until it is done.
