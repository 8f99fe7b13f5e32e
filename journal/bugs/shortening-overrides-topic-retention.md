# Shortening the cluster's retention can override a topic's longer one

Status: open.

Known issue: In a cluster that has never had a [kept topic](../../docs/concepts/compaction.md#kept-topics), shortening the cluster's retention can take records from topics whose own `retention.ms` is longer than the new one. That includes a setting that is confirmed just after the change, before the topic's owner has heard of it. Only records that are older than the new retention go. To spare them, first lower the reclaim age to the new retention with `cleave retention set --reclaim-after`.

**Who found it.** Seed 1118 of `KeptSimulationTest`. That test now waits until every node knows the retention, and `ShortenedRetentionTest` shows the bug.

**Why it happens.** Until some topic is kept, expiry doesn't wait for owners. An owner whose table has the old retention sees no need to keep the topic, and confirms the setting. When it hears of the new one it asks for
rounds, but ledgers may have gone by then.

**Why it is open.** Turning rounds on with every shortening would fix it. But an operator shortens the retention in order to free full disks, when owners may be unable to write and so to report.
And a cluster with rounds reclaims early by itself, which changes what its backups can bring back. The fix needs a round that is held once, and that gives way on full disks.
