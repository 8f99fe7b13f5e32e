# Every node is restarted in turn at the load of ../hot-split.yaml, while groups read and commit.
name: rolling-restart
cluster: {nodes: 9, machines: 3, partitions: 96}
topics:
  count: 100000
  history: 5
  hot: [{topics: 50000, share: 0.9}]
traffic:
  rate: 50000
  warmup: 20s
  duration: 100s
  producers: 32
  zipf: 1.0
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 50
  tailed_topics: 2000
  group_members: 4
  small_groups: 200
  replayed_topics_per_s: 10
events:
  - {at: 5s, do: rolling_restart}
expect: {worst_wait_ms: 100, rebalances: 0}
