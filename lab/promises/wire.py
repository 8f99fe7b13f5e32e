"""Single Kafka requests, for answers that a client library would hide. Each function gives a request, and `call` sends one."""
import gzip
import socket
import ssl
import struct
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

Answer = dict[str, Any]
Address = tuple[str, int]


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, size: int) -> bytes:
        self.at += max(size, 0)
        return self.data[self.at - max(size, 0):self.at]

    def fields(self, layout: str) -> tuple[int, ...]:
        return struct.unpack(">" + layout, self.take(struct.calcsize(">" + layout)))

    def number(self, layout: str) -> int:
        """The last of those fields."""
        return self.fields(layout)[-1]

    def text(self) -> str:
        return self.take(self.number("h")).decode()

    def after_name(self, before: str, after: str) -> tuple[int, ...]:
        self.fields(before)
        self.text()
        return self.fields(after)

    def varint(self) -> int:
        value = shift = 0
        while True:
            byte = self.take(1)[0]
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value >> 1 ^ -(value & 1)


class Request(NamedTuple):
    key: int
    version: int
    body: bytes
    parse: Callable[[Reader], Answer]


def text(value: str) -> bytes:
    return struct.pack(">h", len(value.encode())) + value.encode()


def array(items: Iterable[bytes]) -> bytes:
    items = list(items)
    return struct.pack(">i", len(items)) + b"".join(items)


def one(topic: str, layout: str, *fields: int) -> bytes:
    return array([text(topic) + array([struct.pack(">" + layout, *fields)])])


def records(batches: Reader) -> list[tuple[int, str]]:
    """The offsets and values in whole batches, plain or in gzip."""
    found = []
    while batches.at + 12 <= len(batches.data):
        base, length = batches.fields("qi")
        if len(batch := batches.take(length)) < length:
            break
        body = Reader(gzip.decompress(batch[49:]) if batch[10] & 7 == 1 else batch[49:])
        while body.at < len(body.data) and not batch[10] & 32:
            record = Reader(body.take(body.varint()))
            record.take(1)
            record.varint()
            offset = base + record.varint()
            record.take(record.varint())
            found.append((offset, record.take(record.varint()).decode(errors="replace")))
    return found


def fetch(topic: str, partition: int, offset: int, size: int = 1 << 20, wait_ms: int = 0) -> Request:
    def parse(answer: Reader) -> Answer:
        _, _, error, end, _, start, _, length = answer.after_name("ii", "iihqqqii")
        return {"e": error, "end": end, "start": start, "records": records(Reader(answer.take(length)))}
    return Request(1, 5, struct.pack(">iiiib", -1, wait_ms, 1, size, 0) + one(topic, "iqqi", partition, offset, -1, size), parse)


def offset_at(topic: str, time: int) -> Request:
    return Request(2, 1, struct.pack(">i", -1) + one(topic, "iq", 0, time), lambda answer: dict(zip("__e_o", answer.after_name("i", "iihqq"))))


def create(topic: str, partitions: int, settings: dict[str, object]) -> Request:
    body = text(topic) + struct.pack(">ihi", partitions, 3, 0) + array(text(key) + text(str(value)) for key, value in settings.items())
    return Request(19, 2, array([body]) + struct.pack(">ib", 5000, 0), lambda answer: {"e": answer.after_name("ii", "h")[0]})


def delete(topic: str) -> Request:
    return Request(20, 1, array([text(topic)]) + struct.pack(">i", 5000), lambda answer: {"e": answer.after_name("ii", "h")[0]})


def trim(topic: str, offset: int) -> Request:
    return Request(21, 1, one(topic, "iq", 0, offset) + struct.pack(">i", 5000), lambda answer: {"e": answer.after_name("ii", "iiqh")[3]})


def alter(topic: str, key: str, value: object) -> Request:
    body = array([b"\2" + text(topic) + array([text(key) + b"\0" + text(str(value))])]) + b"\0"
    return Request(44, 0, body, lambda answer: {"e": answer.number("iih")})


def partitions(topic: str) -> Request:
    """Doesn't create the topic."""
    def parse(answer: Reader) -> Answer:
        for _ in range(answer.number("ii")):
            answer.after_name("i", "i")
            answer.text()
        answer.text()
        error = answer.number("iih")
        return {"e": error, "partitions": answer.after_name("", "bi")[1]}
    return Request(3, 4, array([text(topic)]) + b"\0", parse)


def coordinator(group: str) -> Request:
    return Request(10, 0, text(group), lambda answer: {"e": answer.fields("hi")[0], "at": (answer.text(), answer.number("i"))})


def commit(group: str, topic: str, offset: int) -> Request:
    body = text(group) + struct.pack(">i", -1) + text("") + struct.pack(">q", -1) + one(topic, "iqh", 0, offset, 0)
    return Request(8, 2, body, lambda answer: {"e": answer.after_name("i", "iih")[2]})


def committed(group: str, topic: str) -> Request:
    return Request(9, 1, text(group) + one(topic, "i", 0), lambda answer: {"o": answer.after_name("i", "iiq")[2], "e": answer.after_name("", "h")[0]})


class Connection:
    def __init__(self, address: Address, tls: ssl.SSLContext | None = None) -> None:
        self.socket = socket.create_connection(address, 2)
        self.socket.settimeout(25)
        self.socket = tls.wrap_socket(self.socket, server_hostname=address[0]) if tls else self.socket
        self.file = self.socket.makefile("rb")
        self.call(Request(18, 0, b"", lambda answer: {}))

    def read(self, size: int) -> bytes:
        if len(data := self.file.read(size)) < size:
            raise ConnectionError("closed")
        return data

    def call(self, request: Request) -> Answer:
        frame = struct.pack(">hhi", request.key, request.version, 1) + text("probe") + request.body
        self.socket.sendall(struct.pack(">i", len(frame)) + frame)
        return request.parse(Reader(self.read(Reader(self.read(4)).number("i"))[4:]))


def call(address: Address, request: Request) -> Answer:
    """Its "e" is Kafka's error code, or None if there was no answer."""
    try:
        return Connection(address).call(request)
    except OSError:
        return {"e": None}


def leader(address: Address, topic: str, partition: int) -> Address | None:
    def parse(answer: Reader) -> Answer:
        brokers = {answer.number("i"): (answer.text(), answer.number("i"), answer.text())[:2] for _ in range(answer.number("i"))}
        for _ in range(answer.after_name("iih", "bi")[1]):
            _, index, owner = answer.fields("hii")
            answer.take(4 * answer.number("i"))
            answer.take(4 * answer.number("i"))
            if index == partition:
                return {"at": brokers.get(owner)}
        return {}
    return call(address, Request(3, 1, array([text(topic)]), parse)).get("at")


def topics() -> Request:
    def parse(answer: Reader) -> Answer:
        for _ in range(answer.number("i")):
            answer.after_name("i", "i")
            answer.text()
        names = []
        for _ in range(answer.number("ii")):
            answer.number("h")
            names.append(answer.text())
            for _ in range(answer.number("bi")):
                answer.take(4 * answer.number("hiii"))
                answer.take(4 * answer.number("i"))
        return {"names": names}
    return Request(3, 1, struct.pack(">i", -1), parse)


def handshake(mechanism: str) -> Request:
    return Request(17, 1, text(mechanism), lambda answer: {"e": answer.number("h")})


def authenticate(message: str) -> Request:
    return Request(36, 1, struct.pack(">i", len(message)) + message.encode(), lambda answer: {"e": answer.number("h"), "why": answer.text()})
