# Two million topics under steady load, for asking what a request for all of them costs the others:
#   workloads/extra/measure workloads/extra/all-topics.yaml --list-at 20 --flood-with-lists-at 60 --series p99_ms
# Sized for 8 cores and 32 GB.
name: all-topics
cluster: {nodes: 4, machines: 4, partitions: 64}
topics:
  count: 2000000
traffic: {rate: 10000, warmup: 30s, duration: 100s, producers: 8}
