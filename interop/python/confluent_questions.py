"""Asks a cluster through librdkafka, and prints each question with a tab and its answer. The oracle compares them with Kafka's."""
import sys
import time
from typing import Any, Callable, Iterator

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic

PATIENCE = 60
NOW = int(time.time() * 1000)
servers, prefix, stage = sys.argv[1:]
admin = AdminClient({"bootstrap.servers": servers})


def say(question: str, answer: object) -> None:
    print(question, answer, sep="\t")


def until(done: Callable[[], bool]) -> Iterator[None]:
    deadline = time.monotonic() + PATIENCE
    while not done() and time.monotonic() < deadline:
        yield


def consumer(**settings: object) -> Any:
    named = {key.replace("_", "."): value for key, value in settings.items()}
    return Consumer({"bootstrap.servers": servers, "group.id": prefix + stage, "enable.auto.commit": False, **named})


def send(producer: Any, topic: str, **record: object) -> object:
    outcomes: list[object] = []
    producer.produce(topic, on_delivery=lambda error, sent: outcomes.append(error.name() if error else sent.offset()), **record)
    producer.flush(PATIENCE)
    return outcomes


def write(topic: str) -> None:
    admin.create_topics([NewTopic(topic, 1, config={"max.message.bytes": "2000"})], operation_timeout=PATIENCE)[topic].result()
    for codec in "none", "gzip", "snappy", "lz4", "zstd":
        producer = Producer({"bootstrap.servers": servers, "compression.type": codec, "enable.idempotence": codec != "gzip"})
        say(f"write with codec {codec}", send(producer, topic, value=codec * 100, timestamp=NOW))
    producer = Producer({"bootstrap.servers": servers})
    say("write too much", send(producer, topic, value="x" * 3000))
    say("write nulls and headers", send(producer, topic, value=None, key=b"", headers=[("h", None), ("h", b"")], timestamp=NOW + 1))


def read(topic: str) -> None:
    reader = consumer(enable_partition_eof=True, check_crcs=True, auto_offset_reset="error")
    for question, offset in ("read", 0), ("read at the end", 6), ("read at the end again", 6), ("read beyond the end", 7):
        reader.assign([TopicPartition(topic, 0, offset)])
        seen: list[object] = []
        for _ in until(lambda: bool(seen) and isinstance(seen[-1], str)):
            if (got := reader.poll(0.1)) is not None:
                kind, stamp = got.timestamp()
                seen.append(got.error().name() if got.error() else (got.offset(), got.key(), len(got), got.headers(), kind, stamp - NOW))
        say(question, seen)
    say("watermarks", reader.get_watermark_offsets(TopicPartition(topic, 0), PATIENCE))
    say("offsets by time", [reader.offsets_for_times([TopicPartition(topic, 0, NOW + later)], PATIENCE)[0].offset for later in (0, 1, 2)])
    say("no commit", reader.committed([TopicPartition(topic, 0)], PATIENCE)[0].offset)
    reader.commit(offsets=[TopicPartition(topic, 0, 4)], asynchronous=False)
    say("a commit", reader.committed([TopicPartition(topic, 0)], PATIENCE)[0].offset)
    reader.close()


def read_beside_a_busy_partition(topic: str) -> None:
    producer, reader, quiet = Producer({"bootstrap.servers": servers}), consumer(enable_partition_eof=True), set(range(1, 6))
    reader.assign([TopicPartition(topic, partition, 0) for partition in range(6)])
    ended: set[int] = set()

    def turn() -> None:
        send(producer, topic, partition=0, value="busy")
        ended.update(got.partition() for got in reader.consume(100, 0.02) if got.error())

    for _ in until(lambda: quiet <= ended):
        turn()
    say("quiet partitions that end", sorted(quiet & ended))
    marks = set()
    for _ in range(20):
        turn()
        marks.add(tuple(reader.get_watermark_offsets(TopicPartition(topic, partition), cached=True)[1] for partition in sorted(quiet)))
    say("their high watermarks", sorted(marks))
    reader.close()


def describe(topic: str) -> None:
    described = admin.list_topics(topic, PATIENCE).topics[topic]
    say("a topic", (described.error, [(index, each.error, each.leader in each.isrs) for index, each in described.partitions.items()]))
    say("all topics have it", topic in admin.list_topics(timeout=PATIENCE).topics)
    for name in topic, prefix + "missing":
        try:
            setting = next(iter(admin.describe_configs([ConfigResource("topic", name)]).values())).result()["max.message.bytes"]
            say("a setting", (setting.value, setting.source, setting.is_read_only, setting.is_default, sorted(setting.synonyms)))
        except KafkaException as refusal:
            error: KafkaError = refusal.args[0]
            say("a missing topic's settings", error.name())


written = prefix + "written-" + stage
write(written)
read(written)
read_beside_a_busy_partition(prefix + "ends")
describe(written)
