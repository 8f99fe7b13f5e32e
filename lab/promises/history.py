"""Topics that outlive their logs, so that their records go into packs and an object store. They are trimmed, deleted, compacted and given other
retentions, and read from random offsets and times all the while. At the end all are read whole and deleted, and their bytes must then go."""
import hashlib
import itertools
import random
import threading
import time
from collections import Counter
from functools import partial
from typing import Any

import confluent_kafka

import wire
from history_check import FOREVER, Model, key_of
from record import Log
from rig import Cluster, need, now, spawn, until

EPOCH = int(time.time() * 1000)
FAMILY_RETENTION = 200


def value(topic: str, number: int) -> str:
    size = (40, 40, 200, 200, 3000)[number % 5] if number % 997 else 300_000
    return f"{topic}:{number}:" + hashlib.shake_128(f"{topic}:{number}".encode()).hexdigest(size // 2)


def number_in(topic: str, found: str) -> int | None:
    number = (found.split(":") + [""])[1]
    return int(number) if number.isdigit() and found == value(topic, int(number)) else None


class History:
    """The clients. Its model only chooses what to ask, and the verdict comes from the record."""

    def __init__(self, cluster: Cluster, seed: int, age: int) -> None:
        self.cluster, self.random, self.age = cluster, random.Random(seed), age
        self.model, self.lock, self.file = Model(), threading.RLock(), Log("history")
        self.editing = threading.RLock()
        self.names, self.numbers = itertools.count(), Counter[str]()
        self.counts = Counter[str]()
        self.writers: list[threading.Thread] = []
        self.readers: list[threading.Thread] = []
        self.writing = self.flushes = True

    def log(self, kind: str, **fields: object) -> None:
        with self.lock:
            self.file(kind, **fields)
            self.model.apply({"k": kind, "at": now(), **fields})

    def insist(self, request: wire.Request, *good: int, seconds: float = 60) -> bool:
        return bool(until(lambda: wire.call(self.cluster.gateway.kafka, request)["e"] in (0, *good), seconds))

    def living(self) -> list[str]:
        with self.lock:
            return [name for name, topic in self.model.topics.items() if not topic.is_deleted]

    def due(self, name: str) -> list[int]:
        with self.lock:
            return self.model.due(name, now())

    def set_age(self, seconds: int, more: str = "") -> None:
        self.log("age", seconds=min(seconds, self.model.age))
        if until(lambda: self.cluster.cleave(f"retention set --age {seconds}s --yes {more}"), 60):
            self.log("age", seconds=seconds)

    def add(self, retention: int | None, name: str = "") -> None:
        is_member = retention == FAMILY_RETENTION
        name = name or f"{'m.' if is_member else 't'}{next(self.names)}"
        settings: dict[str, object] = {} if is_member or not retention else {"retention.ms": -1 if retention == FOREVER else retention * 1000}
        if self.insist(wire.create(name, 1, settings), 36):
            self.log("created", t=name, retention=retention)

    def set_up(self, topics: int) -> None:
        """Where the cluster's retention is long enough, most topics go by it."""
        self.set_age(self.age)
        need(until(lambda: self.cluster.cleave(f"family add m. --retention {FAMILY_RETENTION}s --yes"), 30), "no family")
        self.add(FOREVER, "whole")
        kinds = [FOREVER, 45, 140, FOREVER, FAMILY_RETENTION, FAMILY_RETENTION] + [None] * (12 if self.age > 60 else 0)
        for retention in itertools.islice(itertools.cycle(kinds), topics):
            self.add(retention)

    def start(self) -> None:
        self.writing = True
        self.writers = [spawn(self.write, share, codec, random.Random(self.random.random())) for share, codec in enumerate(("none", "gzip"))]
        self.readers = [spawn(self.look, random.Random(self.random.random())) for _ in range(2)]

    def stop(self, flush: bool) -> None:
        self.writing, self.flushes = False, flush
        for thread in self.writers + self.readers:
            thread.join()

    def write(self, share: int, codec: str, draw: random.Random) -> None:
        def note(topic: str, number: int, t0: float, error: object, sent: Any) -> None:
            if not error and sent.offset() is not None:
                self.log("put", t=topic, n=number, o=sent.offset(), t0=t0)

        def send(topic: str) -> None:
            number, t0 = self.numbers[topic], now()
            self.numbers[topic] += 1
            self.log("send", t=topic, n=number)
            producer.produce(topic, value(topic, number), key=str(key_of(number)), timestamp=EPOCH + number,
                             on_delivery=partial(note, topic, number, t0))
        producer = confluent_kafka.Producer({"bootstrap.servers": self.cluster.bootstrap, "enable.idempotence": True, "compression.type": codec,
                                             "log_level": 0, "message.timeout.ms": 900_000})
        while self.writing:
            mine = [name for name in self.living() if sum(name.encode()) % 2 == share]
            topic = mine[int(draw.random() ** 4 * len(mine))]
            for _ in range(draw.choice((1, 1, 8)) if len(producer) < 5000 else 0):
                send(topic)
            producer.poll(0)
            time.sleep(0.02)
        producer.flush(90 if self.flushes else 0)
        producer.purge()
        producer.flush(0)

    def read(self, cluster: Cluster, name: str, offset: int, size: int, t0: float | None = None) -> list[int]:
        t0, deleted_before = t0 or now(), self.model.topics[name].must_start_at
        answer = wire.call(cluster.gateway.kafka, wire.fetch(name, 0, offset, size))
        found = [(at, number_in(name, text)) for at, text in answer.pop("records", [])]
        self.log("read", t=name, o=offset, t0=t0, records=found, deleted_before=deleted_before, wall=time.strftime("%T"), **answer)
        self.counts[f"fetch {answer['e']}"] += 1
        return [at for at, _ in found]

    def look(self, draw: random.Random) -> None:
        while self.writing:
            time.sleep(0.03)
            name = draw.choice(self.living())
            topic = self.model.topics[name]
            if topic.must_start_at and draw.random() < 0.1:
                self.read(self.cluster, name, topic.must_start_at - 1, 1)
            elif due := self.due(name):
                offset, t0 = draw.choice(due), now()
                self.read(self.cluster, name, offset, draw.choice((1, 50_000)))
                answer = wire.call(self.cluster.gateway.kafka, wire.offset_at(name, EPOCH + topic.acked[offset]["n"]))
                self.log("by time", t=name, o=offset, t0=t0, e=answer["e"], got=answer.get("o"), wall=time.strftime("%T"))
                self.counts[f"by time {answer['e']}"] += 1

    def change(self, name: str, how: str, to: int = 0) -> None:
        request = {"trim": wire.trim(name, to), "retention": wire.alter(name, "retention.ms", -1 if to == FOREVER else to * 1000),
                   "delete": wire.delete(name), "compact": wire.alter(name, "cleanup.policy", "compact,delete")}[how]
        self.log("edit", t=name, how=how, value=to, wall=time.strftime("%T"))
        if self.insist(request, seconds=0):
            self.log("edited", t=name, how=how, value=to)
            self.counts[how] += 1
        elif how == "retention":
            # An attempt that went unanswered can still act later, so this topic's retention stays in doubt.
            self.log("in doubt", t=name)

    def edit(self) -> None:
        with self.editing:
            name = self.random.choice(self.living()[1:])
            how = self.random.choice(("trim", "trim", "retention", "retention", "delete", "compact"))
            if how == "trim" and (due := self.due(name)):
                self.change(name, how, self.random.choice(due))
            elif how == "retention" and self.model.topics[name].shortest == FOREVER:
                self.change(name, how, self.random.choice((FOREVER, 45, 140)))
            elif how in ("delete", "compact"):
                self.change(name, how)
            if how == "delete":
                self.add(self.random.choice((FOREVER, 140, FAMILY_RETENTION)))

    def reads_through(self, name: str, patience: float) -> bool:
        """Whether a reader gets from the topic's start to its present end."""
        offset, end, gateway = 0, now() + patience, self.cluster.gateway.kafka
        while True:
            answer = wire.call(gateway, wire.fetch(name, 0, offset))
            reached = answer["records"][-1][0] + 1 if answer.get("records") else offset
            if answer["e"] == 0 and reached >= answer["end"]:
                return True
            if answer["e"] == 1:
                reached = wire.call(gateway, wire.offset_at(name, -2)).get("o", 0)
            if reached <= offset:
                if now() > end:
                    return False
                time.sleep(0.5)
            offset = max(offset, reached)

    def read_back(self, cluster: Cluster, t0: float) -> None:
        """Everything that was acknowledged before t0. All topics share one allowance of time for errors."""
        patience = 120.0
        for name in self.living():
            got: set[int] = set()
            while patience > 0 and (due := [at for at in self.due(name) if at not in got and self.model.topics[name].acked[at]["at"] < t0]):
                began = now()
                got.update(self.read(cluster, name, due[0], 1 << 20, t0))
                if due[0] not in got:
                    time.sleep(0.5)
                    patience -= now() - began
            self.counts["read back"] += len(got)
            self.log("read back", t=name, t0=t0, offsets=sorted(got))
            patience = max(patience, 1)

    def delete_all(self, cluster: Cluster) -> None:
        for name in [*self.model.topics, "ballast", "deleted", "trimmed"]:
            until(lambda: wire.call(cluster.gateway.kafka, wire.delete(name))["e"] in (0, 3), 30)
