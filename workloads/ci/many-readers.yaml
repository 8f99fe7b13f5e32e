# Twenty live readers follow the same topics through a split, a frozen owner and a killed one.
name: ci-many-readers
cluster: {nodes: 4, machines: 4, coordinators: 1, partitions: 8}
topics: {count: 1000, hot: [{topics: 300, share: 0.8, readers: 20}]}
traffic:
  rate: 600
  warmup: 2s
  duration: 14s
  producers: 4
  writers_per_topic: 2
  sizes: {100: 0.9, 1500: 0.09, 20000: 0.01}
events:
  - {at: 1s, do: split, partition: hot0}
  - {at: 4s, do: pause, target: hot_owner, for: 3s}
  - {at: 10s, do: kill, target: hot_owner, for: 2s}
expect_at_least: {splits_done: 1}
