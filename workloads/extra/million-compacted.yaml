# A million compacted topics on three nodes, all rewritten again and again, through a split and a kill.
name: million-compacted
cluster: {nodes: 3, machines: 3, partitions: 24}
topics:
  count: 1000000
  history: 2
  compacted: 1000000
  reclaim_after: 40s
  hot: [{topics: 50000, share: 0.5}]
traffic:
  rate: 5000
  warmup: 10s
  duration: 120s
  producers: 8
  sizes: {100: 1}
  tailed_topics: 1000
events:
  - {at: 40s, do: split, partition: hot0}
  - {at: 80s, do: kill, target: source, for: 10s, disk: old}
expect_at_least: {splits_done: 1}
