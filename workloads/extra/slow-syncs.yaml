# Every disk takes 100 ms more for a sync, so no move helps. One owner with 18 MB a second must keep up all the same.
name: slow-syncs
cluster: {nodes: 6, machines: 3, partitions: 48}
topics:
  count: 60000
  hot: [{topics: 50000, share: 0.9}]
traffic: {rate: 50000, warmup: 12s, duration: 18s, producers: 32, zipf: 1.0, sizes: {100: 0.4, 400: 0.5, 1500: 0.1}}
events:
  - {at: 3s, do: slow_disk, target: all, for: 10s, delay: 100ms}
expect: {worst_wait_ms: 1000, false_evictions: 0}
