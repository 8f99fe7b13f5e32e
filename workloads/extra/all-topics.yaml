# Two million topics under steady load, for asking what a request for all of them costs: measure --list-from 30.
# Sized for 8 cores and 32 GB.
name: all-topics
cluster: {nodes: 4, machines: 4, partitions: 64}
topics:
  count: 2000000
traffic: {rate: 10000, warmup: 30s, duration: 90s, producers: 8}
