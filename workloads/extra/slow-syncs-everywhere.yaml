# Every sync takes 100 ms for a while, and one owner has 18 MB a second to store. Its writers should wait for two or three syncs.
name: slow-syncs-everywhere
cluster: {nodes: 4, machines: 4, partitions: 16}
topics: {count: 4000, hot: [{topics: 2000, share: 0.99}]}
traffic: {rate: 18000, warmup: 5s, duration: 12s, producers: 16, zipf: 0.5, sizes: {1000: 1.0}}
events:
  - {at: 2s, do: slow_disk, target: all, for: 8s, delay: 100ms}
expect: {worst_wait_ms: 1000}
