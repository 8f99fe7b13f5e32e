#!/usr/bin/env python3
"""Draws half an hour of faults and splits from a seed: workloads/soak.py 1 > workloads/soak.yaml"""
import random
import sys
from collections.abc import Iterator

SECONDS, TOPICS, PARTITIONS = 1800, 100_000, 32
SPLIT_EVERY = 5
# Cleave tolerates one bad disk at a time, so repair gets this long before the next.
BAD_DISK_EVERY = 150
RESTART_EVERY = 400

NODES = ["source", "destination", "node", "machine"]
SERVERS = NODES + ["source", "destination", "coordinator", "store_leader", "store_follower"]

seed = int(sys.argv[1])
draw = random.Random(seed)


def splits() -> Iterator[tuple[float, str]]:
    for count, at in enumerate(range(2, SECONDS - 20, SPLIT_EVERY)):
        # Partitions shrink as they are split. This pace makes each copy last about until the next begins.
        pace = TOPICS // (PARTITIONS + count) // 2 // SPLIT_EVERY
        partition = draw.choice(["busiest", "random"])
        yield at, f"split, partition: {partition}, ways: {draw.choice([2, 2, 2, 3])}, topics_per_s: {pace}"
        if draw.random() < 0.1:
            yield at + draw.uniform(0.2, 4), "abort"


def passing_fault() -> str:
    length = f"for: {draw.randint(300, 8000)}ms"
    target = draw.choice(SERVERS)
    other = draw.choice(["all", "all", "store", "coordinator", "clients", "node"]) if target in NODES else "all"
    return draw.choice([
        f"pause, target: {draw.choice(SERVERS + ['store'])}, {length}",
        f"kill, target: {target}, {length}",
        f"cut, target: {target}, from: {other}, one_way: {draw.choice(['true', 'false'])}, {length}",
    ])


def faults() -> Iterator[tuple[float, str]]:
    at, bad_disks, restarts = 10.0, 0, 0
    while at < SECONDS - 30:
        if at > (bad_disks + 0.5) * BAD_DISK_EVERY:
            bad_disks += 1
            target = draw.choice(["source", "destination", "node", "store_leader", "store_follower"])
            yield at, f"kill, target: {target}, for: 3s, disk: {draw.choice(['old', 'empty'])}"
        elif at > (restarts + 0.7) * RESTART_EVERY:
            restarts += 1
            yield at, "restart_all, for: 2s, cut_from_store: 0.25, cut_for: 15s"
        else:
            yield at, passing_fault()
        at += draw.uniform(4, 16)


print(f"""# Half an hour of random faults under load, with splits back to back. Made by `soak.py {seed}`.
name: soak
seed: {seed}
cluster: {{nodes: 8, machines: 4, coordinators: 2, partitions: {PARTITIONS}}}
topics:
  count: {TOPICS}
  hot: [{{topics: 20000, share: 0.5}}]
traffic: {{rate: 4000, duration: {SECONDS}s, writers_per_topic: 2, zipf: 0.6, new_topics_per_s: 5, tailed_topics: 500, replayed_topics_per_s: 5}}
events:""")
for at, action in sorted([*splits(), *faults()]):
    print(f"  - {{at: {round(at * 1000)}ms, do: {action}}}")
print("expect_at_least: {splits_done: 100}")
