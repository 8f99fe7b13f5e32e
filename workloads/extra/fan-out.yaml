# 200 live readers follow the same 1,000 topics on an owner with one core. It has 100,000 deliveries a second to make, and then 600,000.
name: fan-out
cluster: {nodes: 4, machines: 4, partitions: 16, cores_per_node: 1}
topics: {count: 5000, hot: [{topics: 1000, share: 0.5, readers: 200}]}
traffic:
  rate: 1000
  warmup: 20s
  duration: 20s
  producers: 16
  zipf: 0.7
  sizes: {200: 1.0}
  bursts: [{at: 2s, for: 16s, times: 6, partition: hot0, ramp: 8s}]
