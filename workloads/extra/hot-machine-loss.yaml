# Kestrel's hot partition and most of its producers, with a quarter of its nodes, for `lab part`. The hot machine freezes in mid-copy.
name: hot-machine-loss
cluster: {nodes: 104, machines: 13, store_members: 3, coordinators: 3, partitions: 4096, gossip_delay: 4s}
topics:
  count: 500000
  hot: [{topics: 50000, share: 0.41}]
traffic:
  rate: 110000
  warmup: 45s
  duration: 55s
  producers: 770
  zipf: 0.9
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  tailed_topics: 10000
events:
  - {at: 10s, do: split, partition: hot0, topics_per_s: 1000}
  - {at_progress: 0.4, do: pause, target: source_machine, for: 20s}
expect: {worst_wait_ms: 1500, splits_aborted: 0}
expect_at_least: {splits_done: 1}
