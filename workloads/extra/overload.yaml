# Ten times the traffic for four seconds, far more than one disk takes, while a node and its bookie are paused and a
# split is asked for. Waits grow, but memory must not, the split must end, and only the paused node may be evicted.
name: overload
seed: 11
cluster: {nodes: 9, machines: 3, partitions: 96}
topics:
  count: 100000
  hot: [{topics: 50000, share: 0.9}]
traffic:
  rate: 50000
  duration: 35s
  producers: 32
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  bursts: [{at: 5s, for: 4s, times: 10}]
events:
  - {at: 6s, do: pause, target: node, for: 5s}
  - {at: 7s, do: split, partition: hot0}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1}
