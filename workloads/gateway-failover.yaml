# Unchanged Kafka clients write through a gateway and a carrier, and a group reads the feed.
# The hot owner freezes in mid-copy, and later the new owner is killed.
name: gateway-failover
cluster: {nodes: 9, machines: 3, partitions: 96}
topics:
  count: 100000
  hot: [{topics: 50000, share: 0.9}]
traffic: {rate: 50000, warmup: 20s, duration: 45s, producers: 32, client: gateway_carrier, tailed_topics: 2000}
events:
  - {at: 8s, do: split, partition: hot0, topics_per_s: 3000}
  - {at_progress: 0.3, do: pause, target: source, for: 8s}
  - {at: 33s, do: kill, target: destination}
expect: {worst_wait_ms: 1000, rebalances: 0, splits_aborted: 0}
expect_at_least: {splits_done: 1}
