"""A wide sender, as ../README.md describes it. Its first argument is "confluent" or "kafka-python"."""
import sys

import confluent_kafka
import kafka

library, servers = sys.argv[1:]


def send_by_confluent(producer: confluent_kafka.Producer, topic: str, values: list[bytes]) -> list[bytes]:
    confirmed: list[bytes] = []

    def delivered(error: confluent_kafka.KafkaError | None, record: confluent_kafka.Message) -> None:
        if error is None:
            confirmed.append(record.value())

    for value in values:
        producer.produce(topic, value, value, on_delivery=delivered)
    producer.flush()
    return confirmed


def send_by_kafka_python(producer: kafka.KafkaProducer, topic: str, values: list[bytes]) -> list[bytes]:
    sends = {value: producer.send(topic, value, value) for value in values}
    producer.flush()
    return [value for value, send in sends.items() if send.succeeded()]


if library == "confluent":
    client, send_all = confluent_kafka.Producer({"bootstrap.servers": servers}), send_by_confluent
else:
    client, send_all = kafka.KafkaProducer(bootstrap_servers=servers), send_by_kafka_python
for line in sys.stdin:
    name, *words = line.split()
    print(b" ".join(send_all(client, name, [word.encode() for word in words])).decode(), flush=True)
