"""Plays `history`, with the faults of disks and object stores, and the operator's procedures as the manual gives them."""
import os
import random
import re
import signal
import threading
import time
from pathlib import Path

import confluent_kafka

import history_check
import wire
from bucket import MOODS, Bucket
from faults import Faults
from history import History
from history_check import FOREVER
from record import Findings, Log, judge
from rig import Cluster, Host, need, now, sh, spawn, until

DEFAULTS = {"seconds": "0", "every": "3", "age": "5", "topics": "72", "backups": "6", "objects": "moody", "zones": "0", "later": "", "reclaim": "20",
            "plant": "", "faults": "kill,pause,cut,midmove,everything,roll,heirs,link,disk,drain,lose_objects,restore"}
SECRETS = {"deleted": os.urandom(32), "trimmed": os.urandom(32)}


def packs_of(host: Host) -> list[Path]:
    return [file for file in host.dir.glob("bookie/entries/*.log") if not file.name.startswith("0000")]


def size_of(files: list[Path]) -> int:
    return sum(until(lambda: file.stat().st_size, 0) or 0 for file in files)


class Procedures(Faults):
    def __init__(self, history: History, bucket: Bucket, options: dict[str, str], settings: str) -> None:
        super().__init__(history.cluster, int(options["seed"]))
        self.history, self.bucket, self.options, self.settings = history, bucket, options, settings
        self.backing_up, self.weather = threading.RLock(), threading.RLock()
        self.backed_up_at = 0.0
        self.has_rot = False
        self.forks = 0

    def back_up(self) -> bool:
        with self.backing_up:
            began = now()
            if self.cluster.cleave(f"table backup table.backup --config {self.cluster.nodes[0].config}"):
                self.backed_up_at = began
            return self.backed_up_at == began

    def change_mood(self, draw: random.Random) -> None:
        with self.weather:
            self.bucket.mood, self.bucket.share = draw.choice(MOODS), draw.choice((0.3, 1, 1))
            self.log("mood", what=self.bucket.mood, share=self.bucket.share, wall=time.strftime("%T"))
            time.sleep(draw.choice((2, 5, 12)))
            self.bucket.mood = ""

    def may_strike_a_disk(self) -> bool:
        """Nothing shows that rot has been found, so no other disk is struck after it."""
        with self.weather:
            return not self.has_rot and self.cluster.healthy(60)

    def rot(self) -> None:
        host = self.random.choice(self.cluster.nodes)
        if self.may_strike_a_disk():
            self.victim("rot", host).stop()
            for name in packs_of(host):
                with name.open("r+b") as file:
                    file.seek(self.random.randrange(4096, 4097 + min(name.stat().st_size, 100_000)))
                    file.write(self.random.randbytes(300))
            self.has_rot = True
            host.start()

    def lose_objects(self) -> None:
        """A third of them are deleted or damaged, while owners change. They are then put back, so nothing may have been given up."""
        keys = need(until(lambda: list(self.bucket.objects()), 120, 2), "nothing was uploaded")
        saved = {key: self.bucket.ask("GET", "/" + key) for key in self.random.sample(keys, len(keys) // 3 + 1)}
        self.note("lose", len(saved), "objects")
        for key, data in saved.items():
            if data and self.random.random() < 0.3:
                self.bucket.ask("PUT", "/" + key, self.random.randbytes(len(data)))
            else:
                self.bucket.ask("DELETE", "/" + key)
        time.sleep(10)
        self.one_of("kill", "everything")
        time.sleep(15)
        self.log("status", problems=self.cluster.problems())
        for key, data in saved.items():
            if data:
                self.bucket.ask("PUT", "/" + key, data)

    def give_up_objects(self) -> None:
        """Some ledgers' objects are lost for good. Topics that could still be read whole must stay whole, and the others must go on."""
        history = self.history
        with history.editing, self.weather:
            keys = need(until(lambda: [key for key in self.bucket.objects() if "/fork-" not in key], 120, 2), "nothing was uploaded")
            folders = sorted({os.path.dirname(key) for key in keys})
            lost, then = self.random.sample(folders, len(folders) // 5 + 1), now()
            self.note(f"lose {len(lost)} of {len(folders)} ledgers' objects for good")
            for key in keys:
                if os.path.dirname(key) in lost:
                    self.bucket.ask("DELETE", "/" + key)
            self.everything()
            harmed = [name for name in history.living() if not history.reads_through(name, 0)]
            for name in harmed:
                history.log("may lack", t=name, before=then)
                if history.model.topics[name].is_compacted:
                    history.change(name, "delete")
            self.note("give up the objects of", len(harmed), "topics")
            need(until(lambda: self.cluster.cleave(f"table accept-lost-objects --config {self.cluster.nodes[0].config} --yes"), 60), "not accepted")
            end = now() + 150
            if stuck := [name for name in harmed if name in history.living() and not history.reads_through(name, end - now())]:
                self.log("wrong", what="topics can't be read after their lost objects were given up", topics=stuck, problems=self.cluster.problems())

    def accept_what_is_asked(self) -> bool:
        if asked := re.search(r"cleave node accept-loss((?: \d+)+)", self.cluster.problems()):
            self.note("accept the loss of", asked[1])
            self.cluster.cleave(f"node accept-loss {asked[1]} --yes")
        return not asked and self.cluster.healthy(0, "serving")

    def go_on_from(self, then: float, after: str) -> None:
        self.history.log("went back", to=then)
        for host in self.cluster.hosts:
            host.start()
        if not until(self.accept_what_is_asked, 180, 2):
            self.log("wrong", what="not serving after " + after, problems=self.cluster.problems())
        self.history.start()

    def restore(self) -> None:
        """The store is lost some time after the newest backup, and meanwhile records are only written, moved and expired."""
        with self.history.editing, self.backing_up:
            need(until(self.back_up, 120), "no backup")
            time.sleep(self.random.choice((0, 5, 20, 30)))
            self.note(f"restore after {now() - self.backed_up_at:.0f} s")
            self.cluster.halt()
            self.history.stop(flush=False)
            whole = {host: host.config.read_text() for host in self.cluster.controls}
            for host in self.cluster.controls:
                sh(f"rm -rf {host.dir}/store")
                host.config.write_text(whole[host].replace("roles=node,store,coordinator", "roles=store"))
                host.start("--found")
            need(until(lambda: self.cluster.cleave(f"table restore table.backup --config {self.cluster.nodes[0].config} --accept-loss"), 120), "no restore")
            for host in self.cluster.controls:
                host.stop(signal.SIGTERM)
                host.config.write_text(whole[host])
            self.go_on_from(self.backed_up_at, "a restore")
            self.history.set_age(int(self.history.model.age))

    def lose_disks(self, count: int = 2) -> None:
        """At once, and for good. With two, every record that had its three copies must stay."""
        with self.history.editing:
            time.sleep(5)
            if not self.may_strike_a_disk():
                return
            hosts, whole_at = self.random.sample(self.cluster.nodes, count), now() - 5
            self.note("lose the disks of", *hosts)
            self.cluster.halt()
            self.history.stop(flush=False)
            for host in hosts:
                sh(f"rm -rf {host.dir}/bookie")
            if count > 2:
                self.history.log("went back", to=0)
            self.go_on_from(whole_at, "an accepted loss") if count == 2 else self.begin_anew()

    def lose_three_disks(self) -> None:
        self.lose_disks(3)

    def begin_anew(self) -> None:
        """Nothing is promised of the old topics. But the cluster must serve, and free their bytes once they are deleted."""
        for host in self.cluster.hosts:
            host.start()
        need(until(self.accept_what_is_asked, 180, 2), "not serving after an accepted loss")
        time.sleep(20)
        self.history.delete_all(self.cluster)
        for retention in (FOREVER, 140) * 10:
            self.history.add(retention)
        self.history.add(FOREVER, "whole")
        self.history.start()

    def fork(self) -> None:
        """A copy of all disks shares the bucket. It must have every record, and its deletions must take nothing from the original."""
        self.forks += 1
        nodes = len(self.cluster.nodes)
        copy = Cluster(self.options["checkout"], self.log, nodes, self.settings, int(self.options["zones"]), f"f{self.forks}", 30 * self.forks)
        with self.history.editing, self.backing_up, self.weather:
            self.cluster.healthy(60)
            self.note("fork")
            taken = now()
            for host in self.cluster.nodes:
                host.send(signal.SIGSTOP)
            time.sleep(0.3)
            for host, twin in zip(self.cluster.nodes, copy.nodes):
                sh(f"cp -a --sparse=always {host.dir}/. {twin.dir}")
            for host in self.cluster.nodes:
                host.send(signal.SIGCONT)
            for twin in copy.nodes:
                need(copy.cleave(f"fork --config {twin.config} --cluster-id fork-{self.forks}"), "no fork")
            for twin in copy.hosts:
                twin.start()
            copy.expect_health("a fork", "serving")
            self.history.read_back(copy, taken)
            time.sleep(20)
            self.history.read_back(copy, taken)
            self.history.delete_all(copy)
        time.sleep(30)
        copy.halt()

    def full(self) -> None:
        """Most disks have only their reserve left."""
        hosts = self.random.sample(self.cluster.nodes, self.random.choice((2, 4, 5)))
        self.note("fill", *hosts)
        for host in hosts:
            room = os.statvfs(host.dir)
            sh(f"fallocate -l {room.f_bavail * room.f_frsize - (1000 << 20)} {host.dir}/.filler")
        time.sleep(12)
        self.one_of("kill", "none")
        time.sleep(12)
        sh("rm v/*/.filler")

    def holders_of(self, secret: bytes) -> list[str]:
        """Spare files are left out, since the manual allows them two hours."""
        files = [file for file in Path("v").glob("n?/bookie/entries/*.log") if secret in (until(file.read_bytes, 0) or b"")]
        keys = self.bucket.objects() if self.options["objects"] != "none" else {}
        return [str(file) for file in files] + [key for key in keys if "/fork-" not in key and secret in (self.bucket.ask("GET", "/" + key) or b"")]

    def erase(self) -> None:
        """Deleted records' bytes must go within twice the reclaim age, and some time for rewriting, backups and a crowded machine."""
        with self.weather:
            self.history.set_age(self.history.age, f"--reclaim-after {self.options['reclaim']}s")
            self.cluster.healthy(60)
            held = {name: need(self.holders_of(secret), "a secret isn't on the disks") for name, secret in SECRETS.items()}
            self.note("erase from", held)
            need(self.history.insist(wire.delete("deleted"), 3) and self.history.insist(wire.trim("trimmed", 1)), "nothing was deleted")
            began, age = now(), int(self.options["reclaim"])
            if not until(lambda: not any(map(self.holders_of, SECRETS.values())), 2 * age + 60, 5):
                left = {name: self.holders_of(secret) for name, secret in SECRETS.items()}
                self.cluster.cleave("retention show")
                self.log("wrong", what="deleted records outlast twice the reclaim age", left=left, problems=self.cluster.problems())
            self.note(f"erasure was awaited for {now() - began:.0f} s")

    def other_age(self) -> None:
        age = self.history.age * self.random.choice((1, 2, 4))
        with self.history.editing:
            self.note("retention", age, self.options["later"])
            self.history.set_age(age, self.options["later"].replace("_", " "))


def add_ballast(history: History) -> None:
    """Dead bytes, without which the cluster has no reason to shorten its logs."""
    history.insist(wire.create("ballast", 8, {"retention.ms": 1000}))
    producer = confluent_kafka.Producer({"bootstrap.servers": history.cluster.bootstrap, "log_level": 0})
    for number in range(2800):
        producer.produce("ballast", os.urandom(200_000), partition=number % 8)
        producer.flush(10)


def add_secrets(history: History) -> None:
    """Each lies in noise, so that no compression hides it, and a record that stays follows it."""
    producer = confluent_kafka.Producer({"bootstrap.servers": history.cluster.bootstrap, "log_level": 0})
    for name, secret in SECRETS.items():
        history.insist(wire.create(name, 1, {"retention.ms": -1}))
        for value in (os.urandom(500) + secret + os.urandom(500), os.urandom(1000)):
            producer.produce(name, value)
            producer.flush(30)


def play(options: dict[str, str]) -> Findings:
    bucket, settings = Bucket(), "repair.delay=10s"
    if options["objects"] != "none":
        bucket.start()
        settings += f"\nobjects.url={bucket.url}\nobjects.credentials={bucket.credentials}"
    cluster = Cluster(options["checkout"], Log("rig"), 5, settings, int(options["zones"]))
    for node in cluster.nodes if "full" in options["faults"] else []:
        sh(f"mount -t tmpfs -o size=2500m t {node.dir}")
    cluster.found()
    history = History(cluster, int(options["seed"]), int(options["age"]))
    faults, draw = Procedures(history, bucket, options, settings), random.Random(options["seed"])
    history.set_up(int(options["topics"]))
    add_secrets(history)
    history.start()
    if history.age > 60:
        if options["objects"] == "none":
            history.set_age(history.age, f"--reclaim-after {history.age * 5 // 4}s")
        add_ballast(history)
    editing = threading.Event()

    def repeat(work: object, seconds: float, ended: threading.Event) -> None:
        while callable(work) and not ended.wait(seconds):
            work()
    chores = [spawn(repeat, history.edit, 2, editing), spawn(repeat, options["objects"] == "moody" and (lambda: faults.change_mood(draw)), 12, editing)]
    spawn(repeat, options["backups"] != "0" and faults.back_up, float(options["backups"]), threading.Event())
    faults.keep_moving(float(options["every"]))
    time.sleep(35)
    faults.play(options["faults"], int(options["seconds"]))
    editing.set()
    faults.moving = False
    for chore in chores:
        chore.join()
    cluster.expect_health("the faults")
    history.stop(flush=True)
    if options["plant"]:
        history.insist(wire.trim("whole", 5))
    faults.everything()
    history.read_back(cluster, now())
    cluster.expect_health("the last restart")

    def stored() -> list[int]:
        objects = bucket.objects() if options["objects"] != "none" else {}
        return [sum(size_of(packs_of(node)) for node in cluster.nodes), sum(size for key, size in objects.items() if "/fork-" not in key)]
    before = stored()
    history.delete_all(cluster)
    allowed = max(120, 2 * cluster.api("retention")["reclaim_age_ms"] / 1000 + 60)
    if not until(lambda: all(left <= most / 10 for left, most in zip(stored(), before)), allowed, 3):
        cluster.log("wrong", what="the bytes of deleted topics stay", before=before, after=stored(), problems=cluster.problems())
    if any(b"not-for-the-logs" in file.read_bytes() for file in Path().glob("*.log")):
        cluster.log("wrong", what="the bucket's secret is in a log")
    cluster.halt()
    print(f"{history.numbers.total()} records sent; {before[0]} bytes in packs and {before[1]} in the bucket")
    print(dict(history.counts), dict(bucket.counts))
    return judge(history_check.check, {} if options["plant"] else history_check.PLANTS)
