# Sarama never found its group again while the group's former node was dead

Status: fixed.

**Found by** an independent tester of the clients.

**How it showed.** The node of three idle, directly connected Sarama consumers' groups was killed. All three still dialled it over 30 s later, and read nothing.

**Cause.** Sarama 1.22 remembers its coordinator's id, and looks for another only when that node refuses a request or a commit fails. With nothing to commit, and a node that is dead, neither happens.

**Fix.** Before each attempt to join, Sarama asks for its topics' metadata, and it follows a broker to a new address. So a node lists the evicted nodes at its own address, if a request names topics and has Sarama's version, 5, or its default
client id. Sarama's join is then refused, and it looks for the coordinator. The next answer after a node's return has its true address again. Lists of all topics, which Sarama's admin client goes by, are unchanged.

**Cost.** Any client that names topics with version 5 of Metadata sees evicted nodes among the brokers, though never as leaders. Sarama [still rejoins](kb31-rejoin-at-a-new-coordinator.md).

**Test.** `FormerCoordinatorIT.saramaIsToldThatADeadNodeIsNowAtALiveOnesAddress`, which fails without the fix. With it, all three real consumers read a record that was written 25 s after the kill.
