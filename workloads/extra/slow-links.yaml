# A node with 50,000 topics is killed while every link carries 25 Mbit/s. No other node may be evicted.
name: slow-links
cluster: {nodes: 5, machines: 5, coordinators: 1, partitions: 20}
topics:
  count: 51000
  name: "a-long-name-makes-each-topic-as-large-as-one-with-many-writers.a-long-name-makes-each-topic-as-large-as-one-with-many-writers.a-long-name-makes-each-topic-as-large-as-one-with-many-writers.{n}"
  history: 4
  hot: [{topics: 50000, share: 0.5}]
traffic: {rate: 100, warmup: 5s, duration: 60s, producers: 4, tailed_topics: 10}
events:
  - {at: 0s, do: split, partition: hot0, topics_per_s: 1}
  - {at: 1s, do: abort}
  - {at: 2s, do: throttle, target: all, mbit_per_s: 25, for: 58s}
  - {at: 3s, do: kill, target: source}
expect: {evictions: 1, worst_wait_ms: 50000}
