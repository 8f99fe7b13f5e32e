# An heir that couldn't read the dead log kept the partition for ever

Status: fixed.

An independent tester of the core had one node drop large packets, as with a wrong MTU, and killed another. The first became the heir and couldn't read the log.
It was evicted after two minutes, joined again at once, and was given the partition back.

**Cause.** Heartbeats didn't say that a replay was failing, and a node that had joined again always got its own partitions back.

**Fix.** An heir reports its failed reads. It is evicted if they go on for ten node timeouts while every node on another machine than the source's is fit.
That is done for a partition's first two heirs only, since after that the log is the likelier culprit, and the longer waits apply. Whatever the reason,
a node that was evicted for being stuck isn't given the partitions that it was stuck on while another node can take them. A new lease holder doesn't know who
was stuck, and may try such a node once more.

**Cost.** A log that nobody can read, in a cluster that seems well, costs two early evictions. Heartbeats have a new field, which earlier builds skip.

**Test.** `StuckHeirTest`. The tester's script passes, also as a control.
