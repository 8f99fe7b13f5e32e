# An abort overtook its addition, and stopped librdkafka

Status: fixed.

**Found by** an independent tester, with confluent-kafka and no fault, before transactions were advertised.

**How it showed.** A producer that called `produce` and then `abort_transaction` got `INVALID_TXN_STATE`, which is fatal, twice in 45 s. Two raw requests in one write showed it in 20 of 20 tries.

**Cause.** The coordinator assumed that a producer has one request under way at a time. librdkafka sends the abort while its AddPartitionsToTxn is unanswered, and that one first waits for its topics' owners.
If the addition is refused, as in a split, librdkafka drops it and still sends the abort. The same wrong assumption was in the rule for late requests, which trusted the connection that had opened a transaction.
A late addition and a late abort over one connection could thus abort the next transaction.

**Fix.** Nodes and gateways serve a connection's requests about transactions one at a time. librdkafka's abort succeeds when nothing is open, [if it follows an addition](abort-confirmed-after-commit.md). Other clients keep Kafka's error, since their abort may follow a commit that went unanswered.
Additions are now judged by their connections too, and any request that is served makes the producer's earlier connections void.

**Test.** `LateTransactionScript` sends both pairs to Kafka, to nodes and to a gateway. The simulator's producers now send such pairs, and 10 of its first 142 seeds failed with the old rule.
