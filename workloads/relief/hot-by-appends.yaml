# A partition has most of the appends, and they are very uneven among its topics.
name: hot-by-appends
cluster: {nodes: 6, partitions: 24}
topics:
  count: 20000
  hot: [{topics: 10000, share: 0.8}]
traffic: {rate: 20000, duration: 20s, zipf: 1.1, sizes: {100: 1.0}, deleted_topics_per_s: 50}
events:
  - {at: 5s, do: split, partition: busiest}
expect: {largest_child_share: 0.6, splits_aborted: 0}
expect_at_least: {splits_done: 1}
