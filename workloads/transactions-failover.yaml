# The node that coordinates about a third of 100 producers' transactions is killed. They commit ten times a second through a gateway.
name: transactions-failover
cluster: {nodes: 9, machines: 3, partitions: 96}
topics:
  count: 10000
  hot: [{topics: 5000, share: 0.5}]
traffic: {rate: 5000, warmup: 15s, duration: 20s, transactional_producers: 100, transaction_every: 100ms, group_client: gateway}
events:
  - {at: 1s, do: split, partition: hot0}
  - {at: 8s, do: kill, target: source}
expect: {transactions_failed: 0, worst_transaction_ms: 1000}
expect_at_least: {transactions: 35000, evictions: 1}
