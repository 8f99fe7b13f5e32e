# Applications that made sure that their topics exist ended a node

Status: fixed.

**Found by** independent testing, on real processes.

**How it showed.** 150 instances each asked to create the same 200 topics, which had 4,000 producers each. The node ran out of direct memory.

**Cause.** Even a creation that finds its topic is noted, and that wrote the topic's whole metadata without waiting for the log.

**Fix.** That of [the idle deletions](idle-deletions-kill-node.md).

**Test.** `LogPressureTest`.

**Cost.** Below format level 5 the calls still write 3 GB, at the pace of the disks, and some may time out.
