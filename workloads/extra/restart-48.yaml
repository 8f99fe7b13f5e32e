# An eighth of Kestrel's machines restart. Each node has Kestrel's topics, appends and writers.
name: restart-48
cluster: {nodes: 48, machines: 6, store_members: 5, coordinators: 3, partitions: 512, gossip_delay: 4s}
topics: {count: 240000, history: 2}
traffic:
  rate: 31000
  warmup: 15s
  duration: 55s
  producers: 1000
  zipf: 0.7
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 24
  tailed_topics: 4800
  replayed_topics_per_s: 12
events:
  - {at: 3s, do: restart_all, for: 2s}
expect: {recovery_s: 15}
