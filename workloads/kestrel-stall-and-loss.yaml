# kestrel.yaml, for `lab part`. The coordinator is frozen for 8 s early in the copy, which writers should not notice.
# At about 65 s, still in mid-copy, take the hot partition's machine away for good.
name: kestrel-stall-and-loss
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
  - {at_progress: 0.1, do: pause, target: coordinator, for: 8s}
expect: {worst_wait_ms: 3000, splits_aborted: 0}
expect_at_least: {splits_done: 1}
