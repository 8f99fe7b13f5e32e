# One owner takes from 40 up to 280 MB a second in records of a megabyte, among tiny ones from the same clients.
name: large-among-tiny
cluster: {nodes: 4, machines: 4, partitions: 16}
topics: {count: 4000, hot: [{topics: 2000, share: 0.99}]}
traffic:
  rate: 2000
  warmup: 8s
  duration: 20s
  producers: 16
  zipf: 0.5
  sizes: {100: 0.98, 1000000: 0.02}
  bursts: [{at: 0s, for: 20s, times: 7, partition: hot0, ramp: 12s}]
