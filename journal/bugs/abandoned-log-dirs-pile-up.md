# DescribeLogDirs requests of closed connections piled up

Status: fixed.

**Found by** an independent tester of the bounds on requests. Its write-up was lost, so the bug was found again from its name, and shown on real processes.

**How it showed.** In a cluster of 60,000 partitions, 5,000 connections each asked a node eight times to describe them all, and hung up. A report took 0.1 s, and a new request had no answer in 20 s. The tester also saw the node stall. That would follow once the waiting requests hold all the memory for requests, but appends went on in this run. A token with a scope can't send this request.

**Cause.** Reports on all partitions were made one after the other, one for each request, whether its client was still there or not.

**Fix.** All who ask during one report share the next, so a request waits for two at most. Nothing is encoded for a client that has gone, and a report on named partitions stops when its client goes.

**Cost.** None.

**Tests.** `UnansweredRequestsTest.allWhoAskAboutEveryPartitionDuringOneReportShareTheNext`, which fails without the fix. On real processes the new request is now answered.
