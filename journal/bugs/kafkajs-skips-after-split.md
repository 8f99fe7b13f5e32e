# A split made a kafkajs consumer rejoin and skip records

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** A split that left its group alone made a default consumer rejoin twice, and miss 89 of 1,200 records.

**Cause.** kafkajs rejoins after a refused fetch, and then begins at the new end of each partition that has no commit.

**Fix.** [Its home node](../home-nodes.md) hides moves, and stores where it began, for the rejoin that follows the home's own failure. Sarama gets the same. The script then had no rejoin and skipped none.

**Tests.** `HomeNodeIT`, `StartingPointsTest` and `GroupCoordinatorTest`. `OtherClientsIT` used to assert that these clients rebalance, and now asserts that no planned move makes them.

**Cost.** One more hop. A consumer that never commits reads again from its starting point after a rebalance.
