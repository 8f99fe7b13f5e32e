# The hot partition of dense.yaml, with little else and no split. A burst puts its owner behind, and it must catch up by itself.
# It needs 10 machines of 8 cores.
name: dense-hot-owner
cluster: {nodes: 10, machines: 10, partitions: 320, gossip_delay: 1s}
topics:
  count: 300000
  hot: [{topics: 250000, share: 0.9}]
traffic:
  rate: 110000
  warmup: 30s
  duration: 40s
  producers: 2500
  zipf: 0.9
  sizes: {100: 0.4, 500: 0.5, 2000: 0.0999, 100000: 0.0001}
  tailed_topics: 10000
  bursts: [{at: 10s, for: 2s, times: 3}]
