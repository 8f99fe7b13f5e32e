"""Carries out orders through librdkafka, one to a line, and answers each with a line.

Usage: confluent_steps.py SERVERS KEY=VALUE,...  With a group.id it is a consumer, and otherwise a producer.

send TOPIC VALUE           doesn't wait
flush                      answers with the values that were acknowledged since the last flush
commit TOPIC OFFSET        answers with the offset once it is confirmed
commit-later TOPIC OFFSET  doesn't wait
await-commits              waits until every commit has ended
transaction CALL           init, begin, commit or abort; answers "ok", "abortable" or "fatal"
"""
import sys
from typing import Any

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

acknowledged: list[str] = []
open_commits: set[int] = set()


def delivered(error: Any, record: Any) -> None:
    if error:
        print(error, file=sys.stderr)
    else:
        acknowledged.append(record.value().decode())


def commit_ended(error: Any, partitions: list[Any]) -> None:
    open_commits.discard(partitions[0].offset)


def send(producer: Any, topic: str, value: str) -> None:
    try:
        producer.produce(topic, value, on_delivery=delivered)
    except KafkaException as failure:
        # An earlier record may have failed the transaction already, and its commit will say so.
        if failure.args[0].name() != "_STATE":
            raise


def transact(producer: Any, call: str) -> str:
    try:
        getattr(producer, "init_transactions" if call == "init" else call + "_transaction")()
    except KafkaException as failure:
        print(failure, file=sys.stderr)
        return "abortable" if failure.args[0].txn_requires_abort() else "fatal"
    return "ok"


def carry_out(client: Any, order: str, topic: str = "", value: str = "") -> str:
    if order == "send":
        send(client, topic, value)
    elif order == "flush":
        client.flush()
        values = " ".join(acknowledged)
        acknowledged.clear()
        return values
    elif order == "commit":
        return str(client.commit(offsets=[TopicPartition(topic, 0, int(value))], asynchronous=False)[0].offset)
    elif order == "commit-later":
        open_commits.add(int(value))
        client.commit(offsets=[TopicPartition(topic, 0, int(value))], asynchronous=True)
    elif order == "await-commits":
        while open_commits:
            client.poll(0.1)
    elif order == "transaction":
        return transact(client, topic)
    else:
        raise ValueError(f"unknown order: {order}")
    return ""


def main(servers: str, pairs: str) -> None:
    settings: dict[str, object] = {"bootstrap.servers": servers, **dict(pair.split("=") for pair in pairs.split(","))}
    client = Consumer(dict(settings, on_commit=commit_ended)) if "group.id" in settings else Producer(settings)
    for line in sys.stdin:
        print(carry_out(client, *line.split()), flush=True)


main(*sys.argv[1:])
