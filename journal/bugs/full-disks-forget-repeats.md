# What a client repeated while the disks were full was forgotten, so its held copy acted later

Status: fixed.

**Found by** independent testing.

**How it showed.** The network held a request. Its client repeated it, or committed something else, over a new connection while the disks were full. Once there was room, the held request undid a confirmed commit or rewind, or deleted a later group,
in 32 of 32 cases. With a node's kill in between, it also hid ten acknowledged records, undid an edit and brought a deleted topic back.

**Cause.** To spare the reserve, a group's owner noted nothing of a request that had changed nothing, and a topic's owner kept its note only in memory. We had reasoned that full disks confirm no change which such a note would protect.
But that change can come afterwards.

**Fix.** Both kinds of note are kept in memory, where a move and a checkpoint take them along. The first such note after each checkpoint logs that changes are unrecorded. An heir dates that by its own replay, so it covers every later note too,
and doubts older connections as it does for forgotten records. Logging every note was rejected, since a client that keeps asking would use up the reserve.

**Test.** `LateOnFullDisksTest` plays four kinds of request, each with nothing, a move, a failover or a restart in between. Twelve of those cases fail without the fix. The tester's script now has none of 64 requests undo anything, with and without the kill.

**Cost.** One log entry for each checkpoint on full disks. If the owner fails within a day, its heir refuses one change on each connection that may be older than the last such note.
If other programs have left less than a quarter of the reserve, that entry can't be written, and the node's reads wait behind it. Independent testing showed that with 150 MiB left, where 384cd3f8 went on serving reads.
The runbook allows for it, and a member's join or a checkpoint does the same. Answering without the entry would bring the loss back. Writing it as soon as the disks fill would help in most cases, and wasn't built.
