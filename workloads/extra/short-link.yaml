# The hot machine's link becomes a little too slow for its three copies, and nothing relieves it. The writers should share the shortfall, and other topics shouldn't notice it.
name: short-link
cluster: {nodes: 6, machines: 6, partitions: 48}
topics:
  count: 30000
  hot: [{topics: 20000, share: 0.8}]
traffic: {rate: 22000, warmup: 10s, duration: 25s, producers: 100, zipf: 0.9, sizes: {100: 0.4, 400: 0.5, 1500: 0.1}, tailed_topics: 1000}
events:
  - {at: 3s, do: throttle, target: hot_machine, for: 15s, mbit_per_s: 220}
expect: {false_evictions: 0}
