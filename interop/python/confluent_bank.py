"""A bank, as ../README.md describes it, on confluent-kafka. It keeps no balances, and aborts every fifth transaction."""
import itertools
import sys
from collections.abc import Callable

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Message, Producer, TopicPartition

servers, bank = sys.argv[1:3]
producer = Producer({"bootstrap.servers": servers, "transactional.id": bank})
consumer = Consumer({
    "bootstrap.servers": servers,
    "group.id": bank,
    "auto.offset.reset": "earliest",
    "enable.auto.commit": False,
    "session.timeout.ms": 6000,  # Its successor would otherwise wait for 45 s after each kill.
})


def retried(call: Callable[[], object]) -> None:
    while True:
        try:
            call()
            return
        except KafkaException as failure:
            if not failure.args[0].retriable():
                raise


def post(transfers: list[Message]) -> None:
    for transfer in transfers:
        payer, payee, amount = transfer.value().split()
        producer.produce(f"{bank}-postings", b"-" + amount, payer)
        producer.produce(f"{bank}-postings", amount, payee)
    ends = {each.partition(): TopicPartition(each.topic(), each.partition(), each.offset() + 1) for each in transfers}
    retried(lambda: producer.send_offsets_to_transaction(list(ends.values()), consumer.consumer_group_metadata()))


def abort() -> None:
    retried(producer.abort_transaction)
    for place in consumer.committed(consumer.assignment()):
        place.offset = max(place.offset, OFFSET_BEGINNING)
        consumer.seek(place)


retried(producer.init_transactions)
read: list[Message] = []
consumer.subscribe([f"{bank}-transfers"], on_revoke=lambda *_: read.clear())
numbers = itertools.count(1)
while True:
    record = consumer.poll(0.05)
    if record is not None and record.error():
        print(record.error(), file=sys.stderr)
    elif record is not None:
        read.append(record)
    if read and (record is None or len(read) >= 100):
        producer.begin_transaction()
        try:
            post(read)
            if next(numbers) % 5 == 0:
                producer.flush()
                abort()
            else:
                retried(producer.commit_transaction)
        except KafkaException as refusal:
            if not refusal.args[0].txn_requires_abort():
                raise
            print("aborting after", refusal, file=sys.stderr)
            abort()
        read.clear()
