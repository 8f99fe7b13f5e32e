# A Sarama group that begins at the oldest record could be given the end as its starting point

Status: fixed.

**Found by** independent testing of a fix.

**How it showed.** Five groups each skipped 240 to 480 of 480 records, beside another Sarama program on their host that followed the end. After a first fix, they still skipped 440 to 480 if that reader shared their `sarama.Client`.

**Cause.** Sarama asks for both ends, whichever it wants. Another reader's fetch from the end was taken for the member's.

**Fix.** [Starting points were designed anew](../home-nodes.md). With either kind of reader, the groups then skipped none.

**A wrong guess** was that a member's own connection carries only its own fetches.

**Cost.** Sarama's starting point in a partition with records is stored up to 4 s later, and not at all beside another reader on the same client.

**Tests.** `StartingPointsTest`, which puts the other reader's fetch at every place among the member's requests.
