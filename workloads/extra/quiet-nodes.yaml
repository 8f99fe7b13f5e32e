# Eight of Kestrel's ordinary nodes: each takes 640 appends a second from a thousand writers, so every append travels alone.
name: quiet-nodes
cluster: {nodes: 8, machines: 4, partitions: 80}
topics: {count: 40000, history: 1}
traffic:
  rate: 5120
  warmup: 40s
  duration: 20s
  producers: 1000
  zipf: 0.5
  sizes: {100: 0.4, 400: 0.5, 1500: 0.1}
  new_topics_per_s: 4
  tailed_topics: 800
  replayed_topics_per_s: 2
