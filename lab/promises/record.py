"""The record: one JSON event a line, in a file for each writer, with the machine's monotonic time."""
import json
import multiprocessing
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Findings = dict[str, list[Event]]
CHECKS_AT_ONCE = 4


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

    def spoil_and_check(rule: str) -> None:
        plants[rule](record)
        os._exit(len(check(record).get(rule, [])) <= len(found.get(rule, [])))
    # A forked process has its own copy of the record.
    copies = [multiprocessing.get_context("fork").Process(target=spoil_and_check, args=(rule,), name=rule) for rule in plants]
    for first in range(0, len(copies), CHECKS_AT_ONCE):
        for copy in copies[first:first + CHECKS_AT_ONCE]:
            copy.start()
        for copy in copies[first:first + CHECKS_AT_ONCE]:
            copy.join()
            if copy.exitcode:
                found.setdefault("the check missed a planted fault", []).append({"rule": copy.name})
    kinds = by_kind(record)
    print(sum(bool(order["id"]) for order in kinds["order"]), "ring changes;", len(plants), "faults planted in the record")
    print("faults:", "; ".join(event["what"] for event in kinds["fault"]))
    return found
