# A list of groups that is asked of the nodes directly could be short

Status: fixed.

**Found by** reading the code, and then shown by an independent tester of clients' histories.

**How it showed.** Around a kill or a pause, Kafka's admin client got a list without an error that lacked one node's groups. So did [a gateway's clients](gateway-list-misses-groups.md).

**Cause.** A stock client asks each node once and joins the answers, and repeats the question only to a node that didn't answer. If a group moves in between, from a node that answers late to one that has answered already, nobody lists it.
Nobody was asked about an evicted node's groups either.

**The first fix**, in 5ad369d, had a node remember for 5 minutes which hashes had left it. Java's client, which drops repeats, was given those hashes' groups too, and other clients got an error for 5 s after a move.
It depended on a guess at the client, left slow clients open, and made short lists certain for [Sarama](sarama-list-short-after-move.md) and [librdkafka](rdkafka-list-short-after-split.md).

**Fix.** [One node gives the whole list](../listing-groups.md), so no move matters.

**Test.** `GroupSharesTest`, whose `noMoveBetweenTwoAnswersHidesOrRepeatsAGroup_howeverSlowTheClient` is the case that was expected to fail.
