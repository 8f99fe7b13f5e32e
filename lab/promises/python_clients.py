"""librdkafka, kafka-python, and raw live readers. The arguments are which of those, the servers, the topics to read and the producers,
which write while the file "write" exists. A further one names librdkafka's group, and its settings in NAME.properties."""
import itertools
import os
import random
import sys
import time
from collections.abc import Iterator
from functools import partial
from typing import Any

import confluent_kafka

import wire
from record import Log
from rig import now, spawn, until

kind, servers, topics, producers, *named = sys.argv[1:]
name = named[0] if named else kind
log = Log(name)
settings = {"bootstrap.servers": servers} | dict(line.strip().split("=", 1) for file in named for line in open(file + ".properties"))
if kind == "python":  # The newer librdkafka's Python doesn't have it.
    import kafka


def numbers(pause: float) -> Iterator[int]:
    until(lambda: os.path.exists("write"), 300)
    for number in itertools.takewhile(lambda _: os.path.exists("write"), itertools.count()):
        yield number
        time.sleep(pause)


def rdkafka_write(who: str) -> None:
    def note(number: int, t0: float, error: Any, sent: Any) -> None:
        log("put", who=who, n=number, t0=t0, **({"why": error.str()} if error else {"o": sent.offset()}))
    how = who.split("-")[1]
    more = {"acks": how[-1]} if "acks" in how else {"enable.idempotence": str(how != "default")}
    producer = confluent_kafka.Producer(settings | more)
    for number in numbers(0.008):
        send = partial(producer.produce, value=f"{who}:{number}", on_delivery=partial(note, number, now()))
        send("s.", key=f"s.{who}{number % 30}") if how == "carrier" else send(who, partition=number % 3)
        producer.poll(0)
    producer.flush(100)
    log("done", who=who)


def rdkafka_read() -> None:
    consumer = confluent_kafka.Consumer(settings | {"group.id": name})
    consumer.subscribe(topics.split(","), on_assign=lambda *_: log("join", who=name))
    while True:
        if (seen := consumer.poll(0.5)) is not None and seen.error():
            log("error", who=name, why=seen.error().str())
        elif seen is not None:
            log("seen", who=name, t=seen.topic(), p=seen.partition(), o=seen.offset(), v=seen.value().decode())


def python_write(who: str) -> None:
    def note(number: int, t0: float, result: Any) -> None:
        log("put", who=who, n=number, t0=t0, **({"why": repr(result)[:80]} if isinstance(result, Exception) else {"o": result.offset}))
    producer = kafka.KafkaProducer(bootstrap_servers=servers, **{"default": {}, "acks0": {"acks": 0}}[who.split("-")[1]])
    for number in numbers(0.02):
        try:
            producer.send(who, f"{who}:{number}".encode(), partition=number % 3).add_both(note, number, now())
        except kafka.errors.KafkaError as failure:
            note(number, now(), failure)
    producer.flush(100)
    log("done", who=who)


def python_read() -> None:
    """It can't read only committed records, so it is given no topic with transactions."""
    hooks = {"on_partitions_revoked": lambda *_: None, "on_partitions_assigned": lambda *_: log("join", who=kind)}
    consumer = kafka.KafkaConsumer(bootstrap_servers=servers, group_id=kind)
    consumer.subscribe(topics.split(","), listener=type("Listener", (kafka.ConsumerRebalanceListener,), hooks)())
    while True:
        try:
            for seen in itertools.chain(*consumer.poll(300).values()):
                log("seen", who=kind, t=seen.topic, p=seen.partition, o=seen.offset, v=seen.value.decode())
        except kafka.errors.KafkaError as failure:
            log("error", who=kind, why=repr(failure)[:100])


def watch(who: str) -> None:
    """Waits at the end of partition 0 beside the others, sometimes steps back, and keeps to its server until that refuses."""
    offset, connection = 0, None
    while True:
        t0 = now()
        try:
            if not connection and (owner := wire.leader((random.choice(servers.split(",")).split(":")[0], 9092), topics, 0)):
                connection = wire.Connection(owner)
            answer = connection.call(wire.fetch(topics, 0, offset, random.choice((1, 300, 1 << 20, 1 << 20)), 500)) if connection else {"e": None}
        except OSError:
            answer = {"e": None}
        if answer["e"] in (0, 1, 3):
            log("watched", who=who, t=topics, o=offset, t0=t0, **answer)
        if answer["e"] != 0:
            connection = None
            time.sleep(0.1)
        elif answer["records"]:
            offset = max(0, answer["records"][-1][0] + 1 - (random.randrange(200) if random.random() < 0.01 else 0))
        time.sleep(random.choice((0, 0, 0.02, 0.2)))


for producer in producers.split(","):
    spawn({"rdkafka": rdkafka_write, "python": python_write, "watchers": watch}[kind], producer)
if kind != "watchers":
    spawn({"rdkafka": rdkafka_read, "python": python_read}[kind])
sys.stdin.read()
