# A fifth of dense.yaml, with as many topics, appends, bytes and readers on each node. It is meant for 32 cores, and writes about 12 GB.
name: dense-one-machine
cluster: {nodes: 6, machines: 6, store_members: 3, coordinators: 3, partitions: 204, gossip_delay: 1s}
topics:
  count: 500000
  hot: [{topics: 50000, share: 0.2}]
traffic:
  rate: 100000
  warmup: 25s
  duration: 40s
  producers: 500
  zipf: 0.9
  sizes: {100: 0.4, 500: 0.5, 2000: 0.0999, 100000: 0.0001}
  new_topics_per_s: 100
  tailed_topics: 20000
  replayed_topics_per_s: 100
events:
  - {at: 20s, do: split, partition: hot0, ways: 4}
expect: {worst_second_p99_ms: 100, worst_wait_ms: 1000, split_s: 5, splits_aborted: 0, largest_child_share: 0.35, bystander_p99_ratio: 1.2}
expect_at_least: {splits_done: 1}
