# The hot owner is well, but the machines that relay for it or keep its copies turn slow, one kind after another. Its writers should hardly notice.
# At this rate relays need --setting relay.above=10000.
name: slow-helpers
cluster: {nodes: 9, machines: 9, partitions: 72}
topics:
  count: 30000
  hot: [{topics: 20000, share: 0.95}]
traffic: {rate: 16000, warmup: 12s, duration: 36s, producers: 100, zipf: 0.9, sizes: {100: 0.4, 400: 0.5, 1500: 0.1}}
events:
  - {at: 3s, do: starve, target: hot_relay, for: 6s, share: 0.5}
  - {at: 12s, do: slow_disk, target: hot_copy, for: 6s, delay: 100ms}
  - {at: 12s, do: slow_disk, target: hot_copy, for: 6s, delay: 100ms}
  - {at: 22s, do: slow_disk, target: hot_copy, for: 7s, delay: 100ms}
  - {at: 24s, do: slow_disk, target: hot_copy, for: 5s, delay: 100ms}
  - {at: 32s, do: pause, target: hot_relay, for: 700ms}
expect: {worst_wait_ms: 500, false_evictions: 0}
