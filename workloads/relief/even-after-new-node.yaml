# A tenth node joins. The partitions differ in appends, bytes and readers.
name: even-after-new-node
cluster: {nodes: 9, machines: 3, partitions: 96}
topics:
  count: 50000
  hot:
    - {topics: 1000, share: 0.02, sizes: {2000: 1.0}}
    - {topics: 1000, share: 0.02, readers: 2}
    - {topics: 2000, share: 0.06}
traffic: {rate: 20000, duration: 65s, zipf: 0.8, sizes: {100: 0.4, 400: 0.5, 1500: 0.1}, tailed_topics: 1000, small_groups: 200}
events:
  - {at: 5s, do: add_node}
expect: {imbalance: 1.3, even_s: 60, moves: 20, rebalances: 0}
