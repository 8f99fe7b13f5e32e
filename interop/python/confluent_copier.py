"""A copier, as ../README.md describes it, on confluent-kafka."""
import sys

from confluent_kafka import Consumer, KafkaError, Message, Producer

servers, group, source, target = sys.argv[1:]
producer = Producer({"bootstrap.servers": servers})
consumer = Consumer({"bootstrap.servers": servers, "group.id": group})
consumer.subscribe([source])


def write(record: Message) -> bool:
    errors: list[KafkaError | None] = []
    producer.produce(target, record.value(), record.key(), on_delivery=lambda error, _: errors.append(error))
    producer.flush()
    return errors == [None]


def has_fetched_everywhere() -> bool:
    ends = [consumer.get_watermark_offsets(partition, cached=True)[1] for partition in consumer.assignment()]
    return bool(ends) and all(end >= 0 for end in ends)


has_begun = False
while True:
    if not has_begun and has_fetched_everywhere():
        has_begun = True
        print("begun", flush=True)
    record = consumer.poll(1)
    if record is None:
        continue
    if record.error():
        print(record.error(), file=sys.stderr)
        continue
    print("read", record.value().decode(), flush=True)
    while not write(record):
        print("a write failed", file=sys.stderr)
