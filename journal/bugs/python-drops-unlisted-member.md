# kafka-python dropped an unlisted topic when it listed all topics

Status: partly fixed.

**Found by** independent testing.

**How it showed.** A consumer that had subscribed to a member of an unlisted family called `topics()` once. It read nothing until its next refresh, five minutes later by default, and went on from the end if it had no commit.

**Cause.** kafka-python replaces all that it knows with each answer, and then assigns anew. [The lookup for librdkafka](named-unlisted-topic-is-dropped.md) left it out.

**Fix.** Its list too has the members to which a group's consumer with its host and `client.id` subscribes. On real processes a consumer in a group then read all 80 records.

**What is left.** A consumer that subscribes without a group still skipped 46 of 63. The tester's script passes all the same, because its two consumers share a host and an id. One that uses `assign()` wasn't run, but by its code it keeps its positions and asks again by name.
No whole fix is possible. If it calls `topics()` before its first poll, it has named the member to nobody, and its request is that of a client with no subscription. The same holds for `partitions_for_topic` on a new consumer, which gives `None`.

Three partial ones were worked out from its code, and not built.

| design | why not |
| --- | --- |
| Every node remembers for a while what each host and id has named. | `topics()` puts the next refresh by name off, so the memory would have to last as long as lists are asked for. All consumers share the default id, so a pattern would get members that a script on that host had once read. |
| A connection remembers what it has named or fetched. | The client sends its list to an idle connection, which is seldom the one that fetches. |
| The connection is closed after the list, so that the client asks by name at once. | Its positions are gone by then, and its admin client would report an error. |

**Test.** `SubscribedMembersTest.kafkaPythonKeepsTheMemberOfItsGroup`, which fails without the fix. `soDoesOneWithoutAGroup` is marked as expected to fail.

**Cost.** While there is an unlisted family, its lists cost the same questions as librdkafka's. They can show the members that another consumer with the same host and id reads.
