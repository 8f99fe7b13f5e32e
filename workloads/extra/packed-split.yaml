# hot-split while every topic is being packed. With this reclaim_after and the usual retention, logs last 20 s.
name: packed-split
cluster: {nodes: 9, machines: 3, partitions: 96}
topics:
  count: 100000
  history: 5
  reclaim_after: 600s
  hot: [{topics: 50000, share: 0.9}]
traffic:
  rate: 50000
  warmup: 30s
  duration: 55s
  producers: 32
  zipf: 1.0
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 50
  tailed_topics: 2000
  replayed_topics_per_s: 10
events:
  - {at: 35s, do: split, partition: hot0}
expect: {worst_second_p99_ms: 25, worst_wait_ms: 150, split_s: 2, splits_aborted: 0, largest_child_share: 0.6, bystander_p99_ratio: 1.2}
expect_at_least: {splits_done: 1}
