# A growth through a gateway got `INVALID_PARTITIONS` during a kill

Status: settled.

**Found by** independent testing, as a lead.

**What we ran.** Twelve clients grew topics 8,957 times through a gateway, while nodes were killed six times. No first attempt got that error. Eighteen lost their connection, and 12 of their repeats got it.

**Cause.** The first attempt had grown the topic before its node died. Java's AdminClient repeats such a request unseen, so its caller hears only the second answer.

**Why it stays.** The answer is true, says that the topic has those partitions, and is [documented](../../docs/concepts/topic-partitions.md). A gateway could report a timeout instead of hanging up, but that would also fail the six calls whose repeat succeeded.
