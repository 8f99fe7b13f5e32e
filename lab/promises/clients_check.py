"""Checks the record of `clients` against what its topics hold at the end. After a fault, what a client's settings allow is only counted."""
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import accumulate

import control
from record import Event, Findings, by_kind

FEED, WATCHED, TRANSACTION = "s._all", "java-default", 6
EXACT = ("java-default", "rdkafka-idempotent", "java-carrier", "rdkafka-carrier", "java-transactions")
HARMLESS = ("flood",)
Logs = dict[tuple[str, int], dict[int, str]]


def home_of(who: str, number: int) -> tuple[str, int]:
    return (f"s.{who}{number % 30}", 0) if who.endswith("carrier") else (who, number % 3)


def flaws_of(who: str, kinds: dict[str, list[Event]], logs: Logs) -> Findings:
    flaws: Findings = defaultdict(list)
    places: dict[int, list[int]] = defaultdict(list)
    puts = {put["n"]: put for put in kinds["put"] if put["who"] == who}
    last = max(puts)
    outcomes = {ended["n"] // TRANSACTION: ended for ended in kinds["ended"] if ended["who"] == who}
    for home in {home_of(who, number) for number in range(30)}:
        highest = -1
        for offset, value in logs[home].items():
            number = int(value.split(":")[1])
            if value != f"{who}:{number}" or home_of(who, number) != home or number > last + 10_000:
                flaws["invented"].append({"in": home, "v": value})
            elif number < highest and not places[number]:
                flaws["reordered"].append(puts.get(number, {}) | {"after": highest})
            highest = max(highest, number)
            places[number].append(offset)
    for number, put in puts.items():
        outcome = outcomes.get(number // TRANSACTION, {"how": "committed"})["how"]
        if "why" in put or outcome == "unknown":
            flaws["failed"].append(put)
        elif outcome == "committed" and not places[number]:
            flaws["lost"].append(put)
        elif places[number] and (put.get("o") or 0) > 0 and put["o"] not in places[number] and not who.endswith(("0", "carrier")):
            flaws["misplaced"].append(put | {"is": places[number]})
        if len(places[number]) > 1:
            flaws["repeated"].append(put | {"is": places[number]})
    for index, ended in outcomes.items():
        stored = sum(bool(places[index * TRANSACTION + i]) for i in range(TRANSACTION))
        if stored not in {"committed": (TRANSACTION,), "aborted": (0,), "unknown": (0, TRANSACTION)}[ended["how"]]:
            flaws["not atomic"].append(ended | {"stored": stored})
    return flaws


def check_feed(logs: Logs, found: Findings) -> None:
    copies = defaultdict(list)
    for (topic, partition), log in logs.items():
        for value in log.values() if topic == FEED else []:
            who, _, number = value.partition(":")
            copies[home_of(who, int(number or 0))].append((partition, value))
    for home in copies.keys() | {home for home in logs if home[0].startswith("s.") and home[0] != FEED}:
        if [value for _, value in copies[home]] != list(logs[home].values()) or len({partition for partition, _ in copies[home]}) > 1:
            found["the feed differs from a member"].append({"member": home, "has": len(logs[home]), "copies": len(copies[home])})


def check_groups(kinds: dict[str, list[Event]], logs: Logs, is_calm: bool, found: Findings) -> None:
    begin, read = kinds["begin"][0], defaultdict(list)
    for seen in kinds["seen"]:
        if logs[seen["t"], seen["p"]].get(seen["o"]) != seen["v"]:
            found[f"{seen['who']}'s group read a record that isn't in the log"].append(seen)
        read[seen["who"], seen["t"], seen["p"]].append(seen["o"])
    for who, topics in begin["reads"].items():
        for topic, partition in [home for home in logs if home[0] in topics]:
            got = read[who, topic, partition]
            if missed := sorted(logs[topic, partition].keys() - got):
                found[f"{who}'s group skipped records"].append({"t": topic, "p": partition, "count": len(missed), "first": missed[0], "last": missed[-1]})
            if is_calm and got != sorted(set(got)):
                found[f"{who}'s group read records again"].append({"t": topic, "p": partition})
    for event in kinds["join"] + kinds["error"]:
        if is_calm and begin["at"] < event["at"] < kinds["end"][0]["at"]:
            found[f"{event['who']}'s group rebalanced or got an error"].append(event)


def check_watchers(kinds: dict[str, list[Event]], log: dict[int, str], found: Findings) -> None:
    puts = [put for put in kinds["put"] if put["who"] == WATCHED and put["n"] % 3 == 0]
    times, ends = [put["at"] for put in puts], [0, *accumulate((put["o"] + 1 for put in puts), max)]
    for read in kinds["watched"]:
        offsets = [offset for offset, _ in read["records"]]
        if read["e"] != 0:
            found["a live reader was told that its offset or topic is gone"].append(read)
        elif any(log.get(offset) != value for offset, value in read["records"]):
            found["a live reader got a record that isn't in the log"].append(read)
        elif offsets and (offsets[0] > read["o"] or offsets != list(range(offsets[0], offsets[-1] + 1))):
            found["a live reader got a gap"].append(read)
        elif 0 <= read["end"] <= read["o"] < ends[bisect_left(times, read["t0"])]:
            found["a live reader got a stale end"].append(read)


def logs_in(kinds: dict[str, list[Event]]) -> Logs:
    return defaultdict(dict, {(final["t"], final["p"]): dict(final["records"]) for final in kinds["final"]})


def check(record: list[Event]) -> Findings:
    kinds = by_kind(record)
    found: Findings = defaultdict(list)
    logs = logs_in(kinds)
    is_calm = all(fault["what"].startswith(HARMLESS) for fault in kinds["fault"] if fault["at"] < kinds["end"][0]["at"])
    for who in kinds["begin"][0]["producers"]:
        allowed = () if is_calm else ("failed",) if who in EXACT else ("failed", "repeated", "reordered") + ("lost",) * who.endswith("0")
        found.update({f"{who}: {flaw}": cases for flaw, cases in flaws_of(who, kinds, logs).items() if flaw not in allowed})
    orders = [order for order in kinds["order"] if order["id"]]
    for earlier, later in zip(orders, orders[1:]):
        if later["id"] <= earlier["id"]:
            found["the table went back: a ring change got an earlier one's id"].append(later)
    control.check(kinds, found)
    check_feed(logs, found)
    check_groups(kinds, logs, is_calm, found)
    check_watchers(kinds, logs[WATCHED, 0], found)
    for event in kinds["flood fault"] + [topic for topic in kinds["flooded"] if not topic["acked"] == topic["read"] == topic["end"]]:
        found["Cleave's client: failed, lost or misplaced"].append(event)
    for event in kinds["crowd fault"] + [reader for reader in kinds["followed"] if not reader["to"] == reader["end"] == reader["known"]]:
        found["one of a crowd of readers got a wrong record, or not all"].append(event)
    return found


def summarize(record: list[Event]) -> None:
    kinds = by_kind(record)
    logs = logs_in(kinds)
    for who in kinds["begin"][0]["producers"]:
        waits = sorted(put["at"] - put["t0"] for put in kinds["put"] if put["who"] == who)
        flaws = ", ".join(f"{len(cases)} {flaw}" for flaw, cases in flaws_of(who, kinds, logs).items())
        print(f"{who:19} {len(waits):6} sent, waits p50 {waits[len(waits) // 2]:.3f} s and at most {waits[-1]:.1f} s  {flaws}")
    print("joins:", dict(Counter(event["who"] for event in kinds["join"])), "errors:", dict(Counter(event["who"] for event in kinds["error"])))
    print(len(kinds["watched"]), "live reads;", sum(topic["acked"] for topic in kinds["flooded"]), "appends of Cleave's client;",
          sum(reader["to"] for reader in kinds["followed"]), "records read by the crowd")
    control.summarize(kinds)


def spoil(kind: str, change: Callable[[Event], Event], **fields: object) -> Callable[[list[Event]], object]:
    def plant(record: list[Event]) -> None:
        event = next(event for event in record if event["k"] == kind and event.get("records", True) and fields.items() <= event.items())
        event.update(change(event))
    return plant


def add_aborted(record: list[Event]) -> None:
    number = next(event["n"] for event in record if event["k"] == "ended" and event["how"] == "aborted")
    spoil("final", lambda final: {"records": [[-1, f"java-transactions:{number}"], *final["records"]]}, t="java-transactions", p=0)(record)


def drop_first(final: Event) -> Event:
    return {"records": final["records"][1:]}


PLANTS = {f"{who}: lost": spoil("final", drop_first, t=home_of(who, 1)[0], p=home_of(who, 1)[1])
          for who in (*EXACT, "java-acks1", "rdkafka-default", "python-default", "kafkajs-default", "sarama-default")} | {
    "java-default: repeated": spoil("final", lambda final: {"records": [*final["records"], [10 ** 9, final["records"][0][1]]]}, t="java-default"),
    "java-default: reordered": spoil("final", lambda final: {"records": final["records"][::-1]}, t="java-default"),
    "java-default: misplaced": spoil("put", lambda put: {"o": 10 ** 9}, who="java-default"),
    "java-transactions: not atomic": add_aborted,
    "the feed differs from a member": spoil("final", drop_first, t=FEED),
    "sarama's group skipped records": spoil("final", lambda final: {"records": [*final["records"], [10 ** 9, "java-default:0"]]}, t="java-default"),
    "python's group read a record that isn't in the log": spoil("seen", lambda seen: {"v": "other"}, who="python"),
    "a live reader got a record that isn't in the log": spoil("watched", lambda read: {"records": [[read["o"], "other"]]}),
    "a live reader got a stale end": spoil("watched", lambda read: {"records": [], "end": read["o"], "t0": read["at"] + 10}),
    "Cleave's client: failed, lost or misplaced": spoil("flooded", lambda topic: {"read": topic["read"] - 1}),
    "one of a crowd of readers got a wrong record, or not all": spoil("followed", lambda reader: {"to": reader["to"] - 1}),
} | control.PLANTS
