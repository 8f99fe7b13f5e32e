# During an upgrade from af9bb1b, a gateway could replace Sarama's commit with no offset

Status: fixed.

**Found by** reading [the fix for early rejoins](sarama-skips-after-early-rejoin.md), which had brought it.

**Cause.** The ends that a member was told are sent as the offset -1, and a refused attempt is repeated at each heartbeat. A newer owner never lets them replace an offset, but one of af9bb1b takes them for a commit.
So a repeat that followed the member's own commit erased that, and after a rejoin the member would have begun at the end.

**Fix.** A gateway or a home sends no ends for a partition once the member has committed it. Earlier attempts are ahead of that commit in the connection's line.
Waiting for format level 6 was rejected, since a gateway doesn't know the level.

**Cost.** An owner of af9bb1b still sends no member back, as it never did.

**Test.** `StartingPointsTest.endsThatWereRefusedAreNotSentBehindTheMembersCommit`, which fails without the fix. The older owner's part was read, and not run.
