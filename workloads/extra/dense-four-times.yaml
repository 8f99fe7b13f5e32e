# The next target: four times dense.yaml on the same 30 machines, with about 1 GB of appends a second.
name: dense-four-times
cluster: {nodes: 30, machines: 30, store_members: 3, coordinators: 3, partitions: 4096, gossip_delay: 1s}
topics:
  count: 10000000
  hot: [{topics: 1000000, share: 0.2}]
traffic:
  rate: 2000000
  warmup: 40s
  duration: 60s
  producers: 2500
  zipf: 0.9
  sizes: {100: 0.4, 500: 0.5, 2000: 0.0999, 100000: 0.0001}
  new_topics_per_s: 2000
  tailed_topics: 400000
  replayed_topics_per_s: 2000
events:
  - {at: 20s, do: split, partition: hot0, ways: 4}
expect: {worst_second_p99_ms: 100, worst_wait_ms: 1000, split_s: 5, splits_aborted: 0, largest_child_share: 0.35, bystander_p99_ratio: 1.2}
expect_at_least: {splits_done: 1}
