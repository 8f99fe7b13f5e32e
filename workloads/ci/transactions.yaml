# Transactions through a gateway, across a split, a frozen owner and a lost one. None may abort.
name: ci-transactions
cluster: {nodes: 4, machines: 4, store_members: 1, coordinators: 1, partitions: 8}
topics:
  count: 300
  hot: [{topics: 200, share: 0.8}]
traffic: {rate: 200, warmup: 1s, duration: 30s, producers: 2, transactional_producers: 16, transaction_every: 250ms, group_client: gateway}
# The kill must fall into the traffic, also if a crowded machine takes 20 s over the split.
events:
  - {at: 1s, do: split, partition: hot0}
  - {at_phase: done, do: pause, target: source, for: 4s}
  - {after: 6s, do: kill, target: destination, for: 2s}
expect: {transactions_failed: 0}
expect_at_least: {splits_done: 1, transactions: 1670}
