# Transactions

Exactly-once Streams, Flink's exactly-once sink and every transactional producer were refused. The aim was transactions that no split or failover aborts, and that take half of Kafka's time.
[The internals page](../docs/internals/transactions.md) has the protocol that was built.

## Options

| option | outcome |
| --- | --- |
| A log of transactions with its own partitions and elections, as in Kafka | Not built. The ring already checkpoints, moves and recovers items, so the coordinator is a third kind of item. |
| Storing a batch while its participant is being enlisted | Not built. It saves a write in a row, but leaves open transactions that no coordinator knows of. |
| Enlisting only in memory | Not built. A failover would abort open transactions, and Flink would lose those that it had checkpointed. |
| `LateRule` and a record of changes for the old protocol's requests | Not built. That rule knows a client by its host and id, and keeps up to 128 entries. A producer is known by its epoch, so two stored connections decide the same question. |
