# Kafka Streams with a pattern couldn't use unlisted topics

Status: partly fixed.

**Found by** independent testing.

**How it showed.** An application with a pattern, whose `application.id` began with an unlisted prefix, rebalanced for ever. One that named a member beside its pattern ended with an error, having read nothing.

**Cause.** Streams joins all its sources and internal topics into one pattern, and then only ever asks for all topics.

**Fix.** A stream thread's list has [the members that are assigned to it](named-unlisted-topic-is-dropped.md), which covers its internal topics. The first application then processed all its records, directly and through a gateway.
Other Java consumers don't get that lookup, since the manual says that their patterns drop a family's members.

**What is left.** The second application still ends, and commits nothing. Its leader looks for the source in the list and never asks for it by name, so no server can know which member it wants.

**Test.** `SubscribedMembersTest.streamsKeepsItsMembers…`, which fails without the fix. What is left has the same cause as `FeedIT.kcatReadsAnUnlistedMemberThatItNamesBesideAPattern`, which is marked as expected to fail.

**Cost.** A running application keeps the members that its pattern had matched when their family was declared.
