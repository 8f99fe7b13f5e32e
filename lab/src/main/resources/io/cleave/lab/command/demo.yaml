# Light enough for two cores. The split is paced, so that there is something to watch.
name: demo
cluster: {nodes: 4, machines: 4, coordinators: 1, partitions: 16}
topics:
  count: 12000
  hot: [{topics: 10000, share: 0.9}]
traffic: {rate: 3000, warmup: 8s, duration: 20s, producers: 4, tailed_topics: 50}
events:
  - {at: 6s, do: split, partition: hot0, topics_per_s: 700}
expect_at_least: {splits_done: 1}
