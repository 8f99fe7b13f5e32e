# hot-split's traffic at three times the rate.
name: high-rate
seed: 11
cluster: {nodes: 9, machines: 3, partitions: 96}
topics:
  count: 100000
  history: 5
  hot: [{topics: 50000, share: 0.9}]
traffic:
  rate: 150000
  warmup: 30s
  duration: 25s
  producers: 32
  zipf: 1.0
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 50
  tailed_topics: 2000
  replayed_topics_per_s: 10
events:
  - {at: 15s, do: split, partition: hot0}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1, appends_per_core_s: 25000}
