"""A transactional producer for lab/episodes.sh. Its arguments are a file of settings and further settings.

It makes the call that each line of its input names, and answers "ok" or with the error. Lines that begin with "stored" may come first.
"""
import sys
from collections.abc import Callable
from pathlib import Path

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

# An abort can miss a batch that is about to be repeated, and then waits this long for it.
SECONDS = 20

lines = Path(sys.argv[1]).read_text().splitlines() + sys.argv[2:]
settings = dict(line.split("=", 1) for line in lines)
# It soon gives a request up, so that copies of its requests arrive late.
producer = Producer({"socket.timeout.ms": "3000", "reconnect.backoff.max.ms": "1000", **settings})
# This consumer never connects. Only it can make the object that names a group.
group = Consumer({"group.id": settings["transactional.id"], "log_level": 0}).consumer_group_metadata()
fatal: list[str] = []


def send(topic: str, partition: str, key: str, name: str, length: str) -> None:
    def report(error: KafkaError | None, record: Message) -> None:
        if error is None and record.offset() is not None:
            print("stored", name, record.offset())

    size = int(length)
    value = None if size < 0 else (name * (size // len(name) + 1))[:size]
    producer.produce(topic, value, key, int(partition), report, headers={"n": name})


CALLS: dict[str, Callable[..., object]] = {
    "init": lambda: producer.init_transactions(SECONDS),
    "begin": producer.begin_transaction,
    "send": send,
    "flush": lambda: producer.flush(SECONDS),
    "offset": lambda topic, partition, offset:
        producer.send_offsets_to_transaction([TopicPartition(topic, int(partition), int(offset))], group, SECONDS),
    "commit": lambda: producer.commit_transaction(SECONDS),
    "abort": lambda: producer.abort_transaction(SECONDS),
}


def answer(name: str, *arguments: str) -> str:
    # After a fatal error, librdkafka may never return from a call.
    while not fatal:
        try:
            CALLS[name](*arguments)
            return "ok"
        except KafkaException as failure:
            error = failure.args[0]
            print(settings["transactional.id"], name, error, file=sys.stderr)
            if not error.retriable():
                fatal.extend([error.name()] if error.fatal() else [])
                return f"{name} got {error.name()}"
    return f"{name} came after {fatal[0]}"


for line in sys.stdin:
    print(answer(*line.split()), flush=True)
