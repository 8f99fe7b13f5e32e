# Kestrel's model on one machine: 16 of its machines, starved as real hosts starved them, with a core each, and its hot partition.
# The seed puts that partition on machine 15, which loses over half of its time. More writers would need over 20,000 sockets.
name: noisy-hosts
seed: 24
cluster: {nodes: 16, machines: 16, partitions: 160, cores_per_node: 1, gossip_delay: 4s, stolen_cores: stolen-cores-2.csv}
topics:
  count: 100000
  hot: [{topics: 50000, share: 0.75}]
traffic:
  rate: 40000
  warmup: 25s
  duration: 35s
  producers: 500
  zipf: 0.9
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 40
  tailed_topics: 4000
  replayed_topics_per_s: 20
events:
  - {at: 20s, do: split, partition: hot0}
expect: {worst_second_p99_ms: 100, worst_wait_ms: 1000, split_s: 5, splits_aborted: 0, false_evictions: 0}
expect_at_least: {splits_done: 1}
