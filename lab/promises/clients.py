"""Every supported client writes and reads while partitions move. Each producer has a topic of three partitions or writes through a carrier, and a
group of each client reads two topics and the feed. Without faults nothing may be lost, repeated, reordered, refused or rebalanced."""
import os
import re
import signal
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import confluent_kafka

import clients_check
import control
import wire
from clients_check import FEED, WATCHED, home_of
from faults import Faults
from record import Event, Findings, Log, by_kind, events, judge
from rig import JVM, Cluster, need, now, until

DEFAULTS = {"seconds": "0", "every": "1", "nodes": "5", "zones": "0", "via": "nodes", "topics": "5000", "heap": "512m", "age": "", "set": "", "jvm": "",
            "machines": "0", "watchers": "8", "plant": "",
            "faults": "kill,pause,cut,deaf,mute,link,lossy,midmove,heirs,everything,disk,roll,flooded,narrow,stutter"}
HERE = Path(__file__).parent
KINDS = {"java": "default acks1 acks0 carrier transactions", "rdkafka": "default idempotent acks0 carrier", "python": "default acks0",
         "kafkajs": "default acks0", "sarama": "default acks0"}
PRODUCERS = [f"{kind}-{how}" for kind, hows in KINDS.items() for how in hows.split()]
READS = {kind: [WATCHED, "kafkajs-default", FEED] + ["java-transactions"] * (kind in ("java", "rdkafka", "kafkajs")) for kind in KINDS}
HOMES = sorted({home_of(who, number) for who in PRODUCERS for number in range(30)} | {(FEED, 0), (FEED, 1)})


class Loads(Faults):
    topics = 0

    def flood(self) -> None:
        """Cleave's clients write as fast as they can to one node's topics, until it ebbs."""
        owners = defaultdict(list)
        for topic in self.random.sample(range(self.topics), 600):
            owners[self.cluster.api(f"locate?topic=m{topic}").get("partition", {}).get("owner")].append(topic)
        node = max(owners, key=lambda owner: len(owners[owner]))
        self.note("flood node", node)
        Path("flood.new").write_text("".join(f"{topic}\n" for topic in owners[node]))
        os.rename("flood.new", "flood")
        time.sleep(6)

    def ebb(self) -> None:
        Path("flood").write_text("")

    def flooded(self) -> None:
        """A flood, and in it a fault that relief or a hand-over has to deal with."""
        self.flood()
        self.one_of("stutter", "narrow", "roll", "heirs", "midmove", "pause")
        self.ebb()

    def relaying(self) -> None:
        """A flood, and in it faults at any node, which is then the owner or one of its relays."""
        self.flood()
        for _ in range(3):
            self.one_of("kill", "pause", "cut", "deaf", "mute", "link", "midmove")
            self.cluster.heal()
        self.ebb()

    def freeze(self) -> None:
        """Outlasts the clients' own timeouts."""
        host = self.victim("freeze", self.random.choice(self.cluster.nodes))
        host.send(signal.SIGSTOP)
        time.sleep(40)
        host.send(signal.SIGCONT)

    def hiccups(self) -> None:
        """Freezes of about the time after which a node's clients are turned away. It may then be killed frozen. Either way it must take clients again."""
        host = self.victim("hiccups", self.random.choice(self.cluster.nodes))
        for _ in range(6):
            host.send(signal.SIGCONT)
            time.sleep(self.random.choice((0.01, 0.3, 2)))
            host.send(signal.SIGSTOP)
            time.sleep(self.random.uniform(1, 3.5))
        if self.random.randrange(2):
            host.stop()
            host.start()
        host.send(signal.SIGCONT)
        if not until(lambda: all(wire.leader(host.kafka, WATCHED, 0) for _ in range(20)), 90):
            self.log("wrong", what="a node takes no clients after a freeze", host=host.name)

    def move_store(self) -> None:
        """To another root, by a backup and a restore, which loses nothing."""
        cluster, config = self.cluster, self.cluster.nodes[0].config
        self.note("move the store")
        cluster.halt()
        whole = {node: node.config.read_text() for node in cluster.nodes}
        for host in cluster.controls:
            host.config.write_text(whole[host] + "roles=store\n")
            host.start()
        root = f"store.root=/moved{self.random.randrange(10 ** 6)}\n"
        Path("moved.properties").write_text(whole[cluster.nodes[0]] + root)
        need(until(lambda: cluster.cleave(f"table backup moved.backup --config {config}")
                   and cluster.cleave("table restore moved.backup --config moved.properties --stayed-stopped"), 90, 2), "the store wasn't moved")
        cluster.halt()
        for node in cluster.nodes:
            node.config.write_text(whole[node] + root)
        for host in cluster.hosts:
            host.start()
        cluster.expect_health("a move of the store", "serving")
        until(lambda: cluster.cleave(f"table forget-backup --config {config}"), 30)


def compile_java(checkout: str) -> None:
    subprocess.run(["javac", "-proc:none", "-d", "classes", "-cp", checkout + "/lab/target/lib/*", *HERE.glob("programs/*.java")], check=True)


def start_programs(checkout: str, servers: str, options: dict[str, str], bootstrap: str) -> dict[str, subprocess.Popen[bytes]]:
    java = ["java", "-Xmx700m", "-XX:+UseSerialGC", "-cp", f"classes:{checkout}/lab/target/lib/*"]
    compile_java(checkout)
    go = {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "CGO_ENABLED": "0"}
    subprocess.run(["go", "build", "-o", "sarama", HERE / "programs/sarama.go"], check=True, env=os.environ | go)
    python = [sys.executable, "-B", str(HERE / "python_clients.py")]
    programs = {"java": [*java, "JavaClients"], "kafkajs": ["node", str(HERE / "programs/kafkajs.js")], "sarama": ["./sarama"]}
    lines = {kind: [*programs.get(kind, [*python, kind]), servers, ",".join(READS[kind]), ",".join(who for who in PRODUCERS if who.startswith(kind))]
             for kind in KINDS}
    lines["flood"] = [*java, "Flood", bootstrap, options["topics"]]
    lines["crowd"] = [*java, "Crowd", bootstrap]
    lines["watchers"] = [*python, "watchers", servers, WATCHED, ",".join(f"watcher{i}" for i in range(int(options["watchers"])))]
    env = os.environ | {"NODE_PATH": str(HERE / "../../interop/kafkajs/node_modules"), "KAFKAJS_NO_PARTITIONER_WARNING": "1"}
    return {kind: subprocess.Popen(line, stdin=subprocess.PIPE, stdout=open(kind + ".out", "w"), stderr=subprocess.STDOUT, env=env)
            for kind, line in lines.items()}


def read_all(cluster: Cluster) -> dict[tuple[str, int], list[tuple[int, str]]]:
    consumer = confluent_kafka.Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "final", "enable.partition.eof": True,
                                         "enable.auto.commit": False, "auto.offset.reset": "error", "log_level": 0})
    consumer.assign([confluent_kafka.TopicPartition(topic, partition, confluent_kafka.OFFSET_BEGINNING) for topic, partition in HOMES])
    logs: dict[tuple[str, int], list[tuple[int, str]]] = {home: [] for home in HOMES}
    unfinished, end = set(HOMES), now() + 120
    while unfinished and now() < end:
        for seen in consumer.consume(1000, 0.2):
            if not seen.error():
                logs[seen.topic(), seen.partition()].append((seen.offset(), (seen.value() or b"").decode()))
            elif seen.error().code() == confluent_kafka.KafkaError._PARTITION_EOF:
                unfinished.discard((seen.topic(), seen.partition()))
    consumer.close()
    if unfinished:
        cluster.log("wrong", what="a partition can't be read to its end", partitions=sorted(unfinished))
    return logs


def recorded(kind: str) -> list[Event]:
    return by_kind(events(f'"{kind}"'))[kind]


def relayed(cluster: Cluster) -> int:
    pages = (until(lambda: node.page("metrics"), 5) or "" for node in cluster.nodes)
    return sum(int(float(count)) for page in pages for count in re.findall(r"^cleave_relay_wait_seconds_count (\S+)", page, re.M))


def has_caught_up(cluster: Cluster) -> bool:
    logs = read_all(cluster)
    seen = {(event["who"], event["t"], event["p"], event["o"]) for event in recorded("seen")}
    copies, originals = (sum(len(log) for (topic, _), log in logs.items() if topic.startswith("s.") and (topic == FEED) == it) for it in (True, False))
    return copies >= originals and all((who, *home, log[-1][0]) in seen for who in KINDS for home, log in logs.items() if log and home[0] in READS[who])


def play(options: dict[str, str]) -> Findings:
    log, settings = Log("rig"), "repair.delay=10s\n" + options["set"].replace(",", "\n")
    cluster = Cluster(options["checkout"], log, int(options["nodes"]), settings, int(options["zones"]), machines=int(options["machines"]))
    for node in cluster.nodes:
        node.jvm = f"{JVM} -Xmx{options['heap']} -XX:SoftMaxHeapSize=64m {options['jvm']}"
    cluster.found(by_command="rollz" in options["faults"])
    need(until(lambda: cluster.cleave("family add s. --carrier 3 --feed 2"), 60), "no family")
    need(not options["age"] or cluster.cleave(f"retention set --reclaim-after {options['age']} --yes"), "no reclaim age")
    for topic in {topic for topic, _ in HOMES if not topic.startswith("s.")}:
        need(until(lambda: wire.call(cluster.gateway.kafka, wire.create(topic, 3, {}))["e"] in (0, 36), 60), "can't create " + topic)
    faults = Loads(cluster, int(options["seed"]))
    faults.topics = int(options["topics"])
    faults.ebb()
    servers = {"nodes": cluster.bootstrap, "gateway": cluster.gateway.ip + ":9092"}[options["via"]]
    programs = start_programs(options["checkout"], servers, options, cluster.bootstrap)
    need(until(lambda: len({join["who"] for join in recorded("join")}) == len(KINDS) and now() - recorded("join")[-1]["at"] > 6, 150, 1), "no groups")
    log("begin", reads=READS, producers=PRODUCERS)
    Path("write").touch()
    time.sleep(5)
    witness = control.Witness(cluster, WATCHED)
    faults.keep_moving(float(options["every"]))
    faults.play(options["faults"], int(options["seconds"]))
    faults.ebb()
    faults.moving = False
    cluster.expect_health("the faults")
    os.remove("write")
    witness.editing = False
    witness.await_splits()
    if "relay.above" in settings:
        print(need(relayed(cluster), "nothing went through a relay"), "requests went through the relays that are still running")
    if not until(lambda: len(recorded("done")) == len([*PRODUCERS, "flood", "crowd"]), 150, 3):
        log("wrong", what="a producer never finished", finished=[done["who"] for done in recorded("done")])
    until(lambda: has_caught_up(cluster), 120, 5)
    log("end")
    print(sum(change.get("requested_by") == "(policy)" for change in cluster.api("splits")), "of the latest changes were the policy's")
    for kind, program in programs.items():
        if program.poll() is not None:
            log("wrong", what="a client ended", who=kind)
        elif kind != "flood":
            program.kill()
    if options["plant"]:
        wire.call(cluster.gateway.kafka, wire.trim(options["plant"], 1))
    faults.everything()
    for (topic, partition), stored in read_all(cluster).items():
        log("final", t=topic, p=partition, records=stored)
    programs["flood"].communicate(b"\n", 300)
    cluster.halt()
    clients_check.summarize(events())
    return judge(clients_check.check, clients_check.PLANTS)
