# A partition that needs relays is divided until it needs none.
# At this size that takes --setting relay.above=1000, and relief.above=100000 leaves only that rule.
name: needs-relays
cluster: {nodes: 7, machines: 7, coordinators: 1, partitions: 28}
topics:
  count: 6000
  hot: [{topics: 5000, share: 0.9}]
traffic: {rate: 2200, warmup: 1s, duration: 25s, producers: 100, zipf: 0.5, tailed_topics: 100}
expect: {splits_aborted: 0}
expect_at_least: {splits_done: 1}
