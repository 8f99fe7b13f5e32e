# kestrel-power-loss.yaml with 100 s more traffic, so that a recovery of up to its limit of 120 s can be seen.
name: kestrel-power-loss
cluster: {nodes: 400, machines: 100, store_members: 5, coordinators: 3, partitions: 4096, gossip_delay: 4s}
topics:
  count: 2000000
  history: 2
  hot: [{topics: 50000, share: 0.15}]
traffic:
  rate: 300000
  warmup: 60s
  duration: 220s
  producers: 1000
  zipf: 0.9
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 200
  tailed_topics: 40000
  replayed_topics_per_s: 100
events:
  - {at: 45s, do: split, partition: hot0, topics_per_s: 1000}
expect: {splits_aborted: 0, recovery_s: 120, topics_copied_twice: 2500}
expect_at_least: {splits_done: 1}
