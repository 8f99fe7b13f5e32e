# Kestrel in three zones. The lease holder's zone freezes at full traffic, with a third of the nodes and disks. Needs many machines.
name: kestrel-zone-freeze
cluster: {nodes: 400, machines: 100, zones: 3, store_members: 5, coordinators: 3, partitions: 4096, gossip_delay: 4s}
topics:
  count: 2000000
  history: 2
  hot: [{topics: 50000, share: 0.15}]
traffic:
  rate: 300000
  warmup: 60s
  duration: 60s
  producers: 1000
  zipf: 0.9
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 200
  tailed_topics: 40000
  replayed_topics_per_s: 100
events:
  - {at: 10s, do: pause, target: coordinator_zone, for: 35s}
expect: {worst_wait_ms: 3000}
