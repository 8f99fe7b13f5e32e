# A static member that restarted never read the partitions that were added meanwhile

Status: fixed.

**Found by** a tester, as a lead, which a developer then staged with real clients.

**How it showed.** A group's only member was static. It was killed, its topic grew from two partitions to four, and it was started again. Twenty seconds later it still had two, with librdkafka 2.0.2 and with Java's consumer.

**Cause.** A leader asks for a rebalance when it sees a topic change. A new process takes the topics as it finds them, and a static member's restart causes no rebalance. Kafka has the same gap: `KafkaOracleIT` restarts a static member with and without an unassigned partition, and asserts that only the first differs from Kafka.
restart a member that had been assigned one partition of two, and Kafka answered as Cleave did.

**Fix.** Before a static consumer's first join, the node counts the partitions that the group has assigned of each topic in that member's subscription, and asks how many there are (`UnreadPartitions`). If some are missing, the group rebalances.

**Cost.** That join takes one more write to the log and a look-up of its topics, which waits up to 3 s for a topic without an owner. A group whose assignor leaves partitions out on purpose rebalances at each restart.
The check is skipped for topics whose owner doesn't answer in time, for those beyond a subscription's first 4,096, and if the node has no memory for it. The group then behaves as on Kafka.

**Test.** `GroupsIT.aStaticMemberThatRestartsReadsThePartitionsThatWereAddedMeanwhile`, which fails without the fix. `KafkaOracleIT` restarts a static member with and without an unassigned partition, and asserts that only the first differs from Kafka.

**What was run.** With the fix, both real clients had all four partitions after their restart.
