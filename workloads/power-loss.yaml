# For `lab part` on real machines. Cut the power of every server machine at about 17 s, in mid-copy, and start them again.
name: power-loss
cluster: {nodes: 10, machines: 5, store_members: 5, coordinators: 3, partitions: 128}
topics:
  count: 150000
  hot: [{topics: 50000, share: 0.7}]
traffic: {rate: 20000, duration: 60s, producers: 32, writers_per_topic: 2, tailed_topics: 1000, replayed_topics_per_s: 20}
events:
  - {at: 10s, do: split, partition: hot0, topics_per_s: 2000}
expect: {splits_aborted: 0, recovery_s: 20, topics_copied_twice: 2500}
expect_at_least: {splits_done: 1}
