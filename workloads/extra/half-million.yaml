# hot-split with ten times the topics in the hot partition.
name: half-million
seed: 11
cluster: {nodes: 9, machines: 3, partitions: 96}
topics:
  count: 550000
  history: 1
  hot: [{topics: 500000, share: 0.9}]
traffic:
  rate: 50000
  warmup: 20s
  duration: 55s
  producers: 32
  zipf: 1.0
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 50
  tailed_topics: 2000
  replayed_topics_per_s: 10
events:
  - {at: 20s, do: split, partition: hot0}
expect: {worst_wait_ms: 150, splits_aborted: 0, largest_child_share: 0.6}
expect_at_least: {splits_done: 1}
