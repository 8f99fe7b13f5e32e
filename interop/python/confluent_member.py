"""A member of a group of the consumer protocol, which needs librdkafka 2.12 or later.

Usage: confluent_member.py SERVERS GROUP TOPIC...  A topic that begins with ^ is a pattern.

It prints "NANOS takes|drops|reads|fails WHAT" by the machine's monotonic clock, and leaves its group when its input ends.
"""
import select
import sys
import time

from confluent_kafka import Consumer, TopicPartition


def tell(event: str, what: object) -> None:
    print(time.monotonic_ns(), event, what, flush=True)


def tell_of(event: str, partitions: list[TopicPartition]) -> None:
    for each in partitions:
        tell(event, f"{each.topic}-{each.partition}")


servers, group, *topics = sys.argv[1:]
consumer = Consumer({"bootstrap.servers": servers, "group.id": group, "group.protocol": "consumer", "auto.offset.reset": "earliest"})
consumer.subscribe(topics, on_assign=lambda _, taken: tell_of("takes", taken), on_revoke=lambda _, dropped: tell_of("drops", dropped))
while not select.select([sys.stdin], [], [], 0)[0]:
    record = consumer.poll(0.1)
    if record is not None and record.error():
        tell("fails", record.error())
    elif record is not None:
        tell("reads", record.value().decode())
consumer.close()
