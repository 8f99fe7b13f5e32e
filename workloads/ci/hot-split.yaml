# ../hot-split.yaml, sized for the test command.
name: ci-hot-split
cluster: {nodes: 4, machines: 4, coordinators: 1, partitions: 16}
topics:
  count: 8000
  history: 2
  hot: [{topics: 5000, share: 0.9}]
traffic:
  rate: 2000
  warmup: 3s
  duration: 10s
  producers: 4
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 20
  tailed_topics: 100
  replayed_topics_per_s: 5
events:
  - {at: 3s, do: split, partition: hot0}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1}
