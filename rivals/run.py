#!/usr/bin/env python3
"""Times rival designs: rivals/run.py FOLDER SEED LOAD:DESIGN:LINGER..., with one line for each run."""
import glob, json, os, re, shutil, statistics, subprocess, sys, time

HOT = "count: 100000, history: 1, hot: [{topics: 50000, share: 0.9}]"
COOL = "count: 50000, history: 1"
LOADS = {  # topics, appends a second, events
    "split": (HOT, 50000, "[{at: 6s, do: split, partition: hot0}]"),
    "hot": (HOT, 55555, "[]"),
    "cool": (COOL, 6750, "[]"),
    "spread": (COOL, 50000, "[]"),
}
DESIGNS = {
    "usual": "",
    "seal-first": "RIVAL_SEAL_FIRST=true",
    "per-partition": "RIVAL_LOG_PER_PARTITION=true",
    "fixed": "RIVAL_FIXED_BATCHING=true",
}
WARMUP, DURATION = 12, 12
WORKLOAD = """name: rivals
seed: %d
cluster: {nodes: 9, machines: 3, partitions: 96}
topics: {%s}
traffic: {rate: %d, warmup: %ds, duration: %ds, producers: 32, zipf: 1.0, sizes: {100: 0.4, 400: 0.5, 1500: 0.1},
  new_topics_per_s: 50, tailed_topics: 2000, replayed_topics_per_s: 10}
events: %s
"""


def flushes():
    """Cache flushes that the disks have done, which is what fsyncs come to."""
    return sum(int(open(disk).read().split()[15]) for disk in glob.glob("/sys/block/*/stat"))


def entries_per_second(log, since):
    counts = [(int(n), int(at) / 1000) for n, at in re.findall(r"entries=(\d+) at=(\d+)", open(log).read())]
    counts = [each for each in counts if since <= each[1] <= since + DURATION]
    return (counts[-1][0] - counts[0][0]) / (counts[-1][1] - counts[0][1])


def run(folder, seed, load, design, linger):
    topics, rate, events = LOADS[load]
    os.makedirs(folder)
    open(folder + "/w.yaml", "w").write(WORKLOAD % (seed, topics, rate, WARMUP, DURATION, events))
    settings = "RIVAL_COUNT_ENTRIES=true LOG_LINGER=%s %s" % (linger, DESIGNS[design])
    lab = subprocess.Popen(
        ["timeout", "120", "./cleave", "lab", "run", folder + "/w.yaml", "--report", folder + "/r.json"],
        env={**os.environ, "CLEAVE_SETTINGS": settings}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for line in lab.stdout:
        if "s of warm-up" in line:
            time.sleep(WARMUP + 0.5)
            since, before = time.time(), flushes()
            time.sleep(DURATION - 1)
            flushed = (flushes() - before) / (DURATION - 1)
    lab.wait()
    report = json.load(open(folder + "/r.json"))
    entries = [entries_per_second(log, since) for log in glob.glob(folder + "/r.run/cluster/node-*/server.log")]
    seconds = report["seconds"][:DURATION]
    median = lambda key: statistics.median([row[key] for row in seconds if row[key] is not None] or [0])
    text = "ok=%s exit=%d cores=%.2f " % (report["ok"], report["exit_code"], report["server_cores"])
    if report["failures"] or report["evictions"]:
        text += "evictions=%s %.120s " % (report["evictions"], report["failures"])
    if load == "split":
        around = seconds[6:8]
        return text + "split_s=%s pause=%s before99=%s worst99=%s split99=%s splitworst=%s worst=%s p99s=%s" % (
            report["split_s"], report["split_pause_ms"], report["before_p99_ms"], report["worst_second_p99_ms"],
            max(row["hot_p99_ms"] for row in around), max(row["worst_ms"] for row in around), report["worst_wait_ms"],
            ",".join("%.1f" % row["hot_p99_ms"] for row in seconds))
    return text + "entries=%d busiest=%d flushes=%d p50=%s p99=%s median99=%.1f hot99=%.1f other99=%.1f worst99=%s" % (
        sum(entries), max(entries), flushed, report["p50_ms"], report["p99_ms"], median("p99_ms"),
        median("hot_p99_ms"), median("other_p99_ms"), max(row["p99_ms"] for row in seconds))


for variant in sys.argv[3:]:
    began = time.time()
    try:
        result = run(sys.argv[1], int(sys.argv[2]), *variant.split(":"))
    except Exception as failure:
        result = "failed: %r" % failure
    shutil.rmtree(sys.argv[1], ignore_errors=True)
    print(variant, "seed=" + sys.argv[2], result, "took=%d" % (time.time() - began), flush=True)
