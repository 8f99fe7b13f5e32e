# hot-split's traffic, fast enough to slow the hot log's checkpoints. Its owner dies, then the heir, then everything.
# The split is paced, so that one log takes the whole load throughout, and `source` follows it from heir to heir.
name: high-rate-faults
seed: 8191
cluster: {nodes: 9, machines: 3, partitions: 96}
topics:
  count: 100000
  history: 5
  hot: [{topics: 50000, share: 0.9}]
traffic:
  rate: 130000
  warmup: 25s
  duration: 50s
  producers: 32
  zipf: 1.0
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 50
  tailed_topics: 2000
  replayed_topics_per_s: 10
events:
  - {at: 5s, do: split, partition: hot0, topics_per_s: 800}
  - {at_progress: 0.1, do: kill, target: source, for: 3s}
  - {after: 7s, do: kill, target: source, for: 3s}
  - {after: 12s, do: restart_all, for: 1s}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1}
