"""Subscribes to a topic by its name, and lists all topics. Prints the listed names under a prefix, and then all that its consumer was told."""
import sys
import time

from confluent_kafka import Consumer, Producer

PATIENCE = 60
servers, prefix, topic = sys.argv[1:]
events: list[str] = []
producer = Producer({"bootstrap.servers": servers})
consumer = Consumer({"bootstrap.servers": servers, "group.id": topic, "client.id": topic, "auto.offset.reset": "earliest"})


def write(value: str) -> None:
    producer.produce(topic, value)
    producer.flush(PATIENCE)


def read_up_to(value: str) -> None:
    deadline = time.monotonic() + PATIENCE
    while value not in events and time.monotonic() < deadline:
        for record in consumer.consume(10, 0.1):
            events.append(record.error().name() if record.error() else record.value().decode())


write("before")
consumer.subscribe([topic], on_revoke=lambda *_: events.append("revoked"))
read_up_to("before")
print(*sorted(name for name in consumer.list_topics(timeout=PATIENCE).topics if name.startswith(prefix)))
write("after")
read_up_to("after")
print(*events)
consumer.close()
