# On full disks, Spring's and kafkajs's groups stopped reading

Status: partly fixed.

**Found by** independent testing.

**How it showed.** Of a backlog of 3,000 records, Spring Boot read 200 in two minutes, and kafkajs read the first 600 again and again. The manual says that existing groups go on reading, and its remedies for full disks would have deleted the backlog unread.

**Cause.** Every commit that changed an offset was refused, and these two clients wait for theirs. The starting points that keep kafkajs and Sarama from skipping records were refused too.

**Fix.** Commits of existing groups may take a thirty-second of the reserve on each node, each time that the disks are full, as topics' own retention may. With the smallest usual reserve, of 1 GiB, that is about 8,000 commits.
All seven clients of the tester's script then read the whole backlog once.

Independent testing then showed that this took no notice of what was left of the reserve. Both kinds of write now stop once the node's own disk has lost half of it.

**What is left.** Beyond that share commits are refused as before. It can't be unlimited, since each takes a block on three disks and failovers need the rest. Gathering commits would stretch it, at the price of making each wait. That wasn't built.

**Test.** `CommitsOnFullDisksTest`, whose first two cases fail without the fix. It marks the commit beyond the share as expected to fail.

**Cost.** A disk holds three logs on average, so commits can take about a tenth of its reserve, and as much again after each restart of their nodes, down to half of it. About 23,000 commits took 42 MiB of each disk.
