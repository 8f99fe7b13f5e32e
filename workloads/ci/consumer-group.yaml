# A consumer group, through a gateway, across a split, a frozen owner and a lost one.
name: ci-consumer-group
cluster: {nodes: 4, machines: 4, store_members: 1, coordinators: 1, partitions: 8}
topics:
  count: 300
  name: "orders.{n}"
  hot: [{topics: 200, share: 0.8}]
traffic: {rate: 1000, warmup: 2s, duration: 30s, client: gateway, producers: 4, writers_per_topic: 2, tailed_topics: 100, group_members: 3}
# The kill must fall into the traffic, also if a crowded machine takes 20 s over the split.
events:
  - {at: 1s, do: split, partition: hot0}
  - {at_phase: done, do: pause, target: source, for: 5s}
  - {after: 8s, do: kill, target: destination, for: 2s}
expect: {rebalances: 0}
expect_at_least: {splits_done: 1, commits_checked: 215}
