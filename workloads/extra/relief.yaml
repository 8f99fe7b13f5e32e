# More traffic than the hot partition's owner can take on one core, but not twice as much. Waits should climb once the
# nodes are pinned, and come back after the split: workloads/extra/measure workloads/extra/relief.yaml --pin-at 3
name: relief
seed: 11
cluster: {nodes: 9, machines: 3, partitions: 96}
topics:
  count: 100000
  hot: [{topics: 50000, share: 0.9}]
traffic:
  rate: 100000
  warmup: 15s
  duration: 35s
  producers: 32
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  tailed_topics: 2000
events:
  - {at: 10s, do: split, partition: hot0}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1}
