# Kestrel's model on one machine: twelve of its machines, starved as real hosts starved them, with its thousand writers and its hot partition.
# The seed puts that partition on machine 10, which loses half of its time from 20 s before the split on.
name: noisy-hosts
seed: 15
cluster: {nodes: 12, machines: 12, partitions: 120, cores_per_node: 1, gossip_delay: 4s, stolen_cores: stolen-cores-1.csv}
topics:
  count: 200000
  hot: [{topics: 50000, share: 0.75}]
traffic:
  rate: 60000
  warmup: 40s
  duration: 55s
  producers: 500
  zipf: 0.9
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 40
  tailed_topics: 4000
  replayed_topics_per_s: 20
events:
  - {at: 40s, do: split, partition: hot0}
expect: {worst_second_p99_ms: 100, worst_wait_ms: 1000, split_s: 5, splits_aborted: 0, false_evictions: 0}
expect_at_least: {splits_done: 1}
