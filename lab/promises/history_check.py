"""Checks the record of `history`: every read, by offset or by time, against what had been acknowledged and not given up by then."""
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from record import Event, Findings

FOREVER = 10 ** 9
GONE = (1, 3)


@dataclass
class Topic:
    """`retention` is None while the topic goes by the cluster's. A limit counts from its request, and a lifted one until its confirmation."""
    created: float
    retention: float | None
    acked: dict[int, Event] = field(default_factory=dict)
    newest: dict[int, int] = field(default_factory=dict)
    may_start_at: int = 0
    must_start_at: int = 0
    may_lack_before: float = 0
    shortest: float = FOREVER
    is_compacted: bool = False
    is_deleted: bool = False


def key_of(number: int) -> int:
    """Even records have keys of their own, and odd ones share ten."""
    return number % 20 if number % 2 else number


class Model:
    def __init__(self) -> None:
        self.topics: dict[str, Topic] = {}
        self.age: float = FOREVER

    def limit(self, topic: Topic) -> float:
        return min(topic.shortest, self.age if topic.retention is None else topic.retention)

    def must_have(self, topic: Topic, offset: int, read: Event) -> bool:
        put = topic.acked.get(offset)
        if not put or put["at"] > read["t0"] or topic.is_deleted or offset < topic.may_start_at:
            return False
        is_replaced = topic.is_compacted and topic.newest[key_of(put["n"])] != put["n"]
        return not is_replaced and put["t0"] > max(topic.may_lack_before, read["at"] - self.limit(topic))

    def due(self, name: str, at: float) -> list[int]:
        topic = self.topics[name]
        return [offset for offset in sorted(topic.acked) if self.must_have(topic, offset, {"t0": at, "at": at})]

    def apply(self, event: Event) -> None:
        kind = event["k"]
        if kind == "created":
            self.topics[event["t"]] = Topic(event["at"], event["retention"])
        elif kind == "age":
            for topic in self.topics.values():
                topic.may_lack_before = max(topic.may_lack_before, event["at"] - self.limit(topic))
            self.age = event["seconds"]
        elif kind == "may lack":
            self.topics[event["t"]].may_lack_before = event["before"]
        elif kind == "went back":
            self.go_back(event["to"], event["at"])
        elif "t" in event and kind in ("send", "put", "edit", "edited"):
            self.change(self.topics[event["t"]], event)

    def change(self, topic: Topic, event: Event) -> None:
        how = event["k"] + " " + event.get("how", "")
        if how == "send ":
            topic.newest[key_of(event["n"])] = event["n"]
        elif how == "put ":
            topic.acked[event["o"]] = event
        elif how == "edit trim":
            topic.may_start_at = max(topic.may_start_at, event["value"])
        elif how == "edited trim":
            topic.must_start_at = max(topic.must_start_at, event["value"])
        elif how == "edit retention":
            topic.shortest = min(self.limit(topic), event["value"])
        elif how == "edited retention":
            topic.may_lack_before = max(topic.may_lack_before, event["at"] - self.limit(topic))
            topic.retention, topic.shortest = event["value"], FOREVER
        elif how == "edit compact":
            topic.is_compacted = True
        elif how == "edit delete":
            topic.is_deleted = True

    def go_back(self, to: float, at: float) -> None:
        """A restore or an accepted loss may undo whatever came after that time. Its player confirms the topics' retentions again."""
        for topic in self.topics.values():
            topic.acked = {offset: put for offset, put in topic.acked.items() if put["at"] < to}
            topic.must_start_at = 0
            topic.is_deleted |= topic.created > to


def judge_read(model: Model, topic: Topic, read: Event) -> str | None:
    if read["e"] in GONE:
        return "an acknowledged record is said to be gone" if model.must_have(topic, read["o"], read) else None
    if read["e"] != 0:
        return None
    offsets = [offset for offset, _ in read["records"]]
    if offsets != sorted(set(offsets)):
        return "offsets are out of order"
    if any(number is None or topic.acked.get(offset, {"n": number})["n"] != number for offset, number in read["records"] if offset >= read["o"]):
        return "an offset has other bytes"
    numbers = [number for _, number in read["records"]]
    if numbers != sorted(set(numbers)):
        return "records are repeated or out of order"
    skipped = set(range(read["o"], offsets[-1] if offsets else 0)) - set(offsets)
    if any(model.must_have(topic, offset, read) for offset in skipped):
        return "an acknowledged record is skipped"
    if 0 <= read["end"] <= read["o"] and model.must_have(topic, read["o"], read):
        return "the end is before an acknowledged record"
    if offsets and read["o"] < read["deleted_before"] <= topic.must_start_at and not topic.is_deleted:
        return "a deleted record is back"
    return None


def check(record: list[Event]) -> Findings:
    """A fork's reads are judged by what the original had at the snapshot, and a pause in edits makes that the present."""
    model, found = Model(), defaultdict(list)
    for event in record:
        topic = model.topics.get(event.get("t", ""))
        why = None
        if topic and event["k"] == "put" and topic.acked.get(event["o"], event)["n"] != event["n"] and not topic.is_deleted:
            why = "an offset was given out twice"
        elif topic and event["k"] == "read":
            why = judge_read(model, topic, event)
        elif topic and event["k"] == "by time" and event["e"] == 0 and event["got"] != event["o"] and model.must_have(topic, event["o"], event):
            why = "a time gave another offset"
        elif topic and event["k"] == "read back":
            got = sorted(event["offsets"])
            missing = [o for o in topic.acked if model.must_have(topic, o, event) and got[bisect_left(got, o):][:1] != [o]]
            event = event | {"offsets": missing[:5], "missing": len(missing)}
            why = "an acknowledged record can't be read back" if missing else None
        if why:
            found[why].append(event | {"records": event.get("records", [])[:3], "put": topic and topic.acked.get(event.get("o", -1))})
        model.apply(event)
    return found


def last_read(record: list[Event]) -> Event:
    """One of the final ones, of a topic that keeps everything."""
    return next(event for event in reversed(record) if event["k"] == "read" and event["t"] == "whole" and len(event.get("records", [])) > 3
                and event["o"] == event["records"][0][0])


def spoil(change: Callable[[Event], Event]) -> Callable[[list[Event]], object]:
    return lambda record: last_read(record).update(change(last_read(record)))


def lose_last(record: list[Event]) -> None:
    event = next(event for event in reversed(record) if event["k"] == "read back" and event["t"] == "whole")
    event["offsets"] = event["offsets"][:-1]


PLANTS = {
    "an acknowledged record is said to be gone": spoil(lambda read: {"e": 1}),
    "an acknowledged record is skipped": spoil(lambda read: {"records": [pair for pair in read["records"] if pair[0] != read["o"]]}),
    "an offset has other bytes": spoil(lambda read: {"records": [[read["o"], -1]]}),
    "offsets are out of order": spoil(lambda read: {"records": read["records"][::-1]}),
    "the end is before an acknowledged record": spoil(lambda read: {"records": [], "end": read["o"]}),
    "an acknowledged record can't be read back": lose_last,
}
