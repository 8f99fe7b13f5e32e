# kestrel.yaml, with the coordinator frozen for 8 s in mid-copy. Writers should not notice.
name: kestrel-stalled-coordinator
cluster: {nodes: 400, machines: 100, store_members: 5, coordinators: 3, partitions: 4096, gossip_delay: 4s}
topics:
  count: 2000000
  history: 2
  hot: [{topics: 50000, share: 0.15}]
traffic:
  rate: 300000
  warmup: 60s
  duration: 2m
  producers: 1000
  zipf: 0.9
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 200
  tailed_topics: 40000
  replayed_topics_per_s: 100
events:
  - {at: 45s, do: split, partition: hot0, topics_per_s: 1000}
  - {at_progress: 0.3, do: pause, target: coordinator, for: 8s}
expect: {worst_second_p99_ms: 100, worst_wait_ms: 1000, splits_aborted: 0, split_s: 50}
expect_at_least: {splits_done: 1}
