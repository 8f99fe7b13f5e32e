"""The record: one JSON event a line, in a file for each writer, with the machine's monotonic time."""
import json
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Findings = dict[str, list[Event]]


class Log:
    def __init__(self, name: str) -> None:
        self.file = open(name + ".jsonl", "a", buffering=1)
        self.lock = threading.Lock()

    def __call__(self, kind: str, **fields: object) -> None:
        line = json.dumps({"k": kind, "at": time.monotonic(), **fields}) + "\n"
        with self.lock:
            self.file.write(line)


def events(containing: str = "") -> list[Event]:
    found = [json.loads(line) for file in Path().glob("*.jsonl") for line in file.open() if containing in line and line.endswith("}\n")]
    return sorted(found, key=lambda event: float(event["at"]))


def by_kind(record: list[Event]) -> dict[str, list[Event]]:
    kinds = defaultdict(list)
    for event in record:
        kinds[event["k"]].append(event)
    return kinds


def judge(check: Callable[[list[Event]], Findings], plants: dict[str, Callable[[list[Event]], object]]) -> Findings:
    """Checks the record, and then copies of it in which one rule each has been broken, to show that the check can fail."""
    record = events()
    found = check(record)
    for event in record:
        if event["k"] == "wrong":
            found.setdefault(event["what"], []).append(event)
    for rule, plant in plants.items():
        spoilt = [dict(event) for event in record]
        plant(spoilt)
        if len(check(spoilt).get(rule, [])) <= len(found.get(rule, [])):
            found.setdefault("the check missed a planted fault", []).append({"rule": rule})
    kinds = by_kind(record)
    print(sum(bool(order["id"]) for order in kinds["order"]), "ring changes;", len(plants), "faults planted in the record")
    print("faults:", "; ".join(event["what"] for event in kinds["fault"]))
    return found
